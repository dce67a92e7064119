package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.job.LoadedJob;
import io.tallystream.engine.StatelessSteps;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.time.ZoneRulesCodec;
import java.io.IOException;
import java.time.ZoneId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * The rows of a file that the job would reject for their own values. It omits the rejects that
 * depend on a lookup table or on a total.
 */
final class RejectPrediction {
  private static final int SLICE_ROW_COUNT = 256;
  private static final long CHUNK_TIMEOUT_SECONDS = 60;

  private final BatchTimes times;
  private final StatelessSteps steps;
  private long rejectCount;
  private String firstReason = "";

  /** Predicts the rejects of the rows of {@code spool} if they arrive at {@code arrivalMillis}. */
  RejectPrediction(LoadedJob job, ChunkSpool spool, long arrivalMillis) throws IOException {
    TimeOptions options = TimeOptions.parseOptions(job.parameters());
    BatchTimes.Builder builder =
        BatchTimes.newBuilder()
            .setEarliestArrivalMillis(arrivalMillis)
            .setLatestArrivalMillis(arrivalMillis)
            .setExpiryTimeMillis(arrivalMillis);
    job.parameters()
        .findValue(TimeOptions.TIME_ZONE, ZoneId::of)
        .map(zone -> ZoneRulesCodec.encodeRules(zone, options.minEventTimeMillis()))
        .ifPresent(builder::setZoneRules);
    times = EventTimeLimits.applyOptions(builder, options).build();
    steps = new StatelessSteps(job.pipeline(), times);
    spool.startReading(ChunkSpool.AssignedIds.NONE);
    while (spool.hasNextChunk()) {
      Columns records = spool.readChunk().records();
      try {
        // The job's functions do not return for a poison record.
        CompletableFuture.runAsync(() -> addRecords(records))
            .orTimeout(CHUNK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
      } catch (CompletionException failure) {
        throw new ClusterException(
            "the job fails on a row of the new file with %s; give --allow-rejects to replace the file anyway (nothing was sent)"
                .formatted(failure.getCause()),
            failure);
      }
    }
  }

  long getRejectCount() {
    return rejectCount;
  }

  String getFirstReason() {
    return firstReason;
  }

  private void addRecords(Columns records) {
    Schema schema = records.getSchema();
    int timeField = schema.findEventTimeIndex();
    for (int row = 0; row < records.getRowCount(); row++) {
      long timeMillis = timeField < 0 ? 0 : records.getLong(timeField, row);
      if (timeField < 0
          || (timeMillis == 0 && schema.getField(timeField).optional())
          || EventTimeLimits.isValid(timeMillis, times)) {
        steps.getInput().appendRow(records, row);
      } else {
        addReject(EventTimeLimits.getRejectReason(timeMillis, times));
      }
      if (steps.getInput().getRowCount() == SLICE_ROW_COUNT || row == records.getRowCount() - 1) {
        steps.visitRejections((origin, reason) -> addReject(reason));
      }
    }
  }

  private void addReject(String reason) {
    if (rejectCount++ == 0) {
      firstReason = reason;
    }
  }
}
