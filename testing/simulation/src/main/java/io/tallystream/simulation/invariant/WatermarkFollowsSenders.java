package io.tallystream.simulation.invariant;

import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** Without faults or a backlog, the watermark reaches the slowest stream. */
public record WatermarkFollowsSenders(BatchHistory history) implements Invariant {
  /** Checks {@code batch}, the first after a pause of the input, against all earlier records. */
  public void checkBatchAfterPause(long batch) {
    checkBatch(batch, batch - 1);
  }

  /**
   * Checks that the watermark of {@code batch} has reached the least time that the slowest stream
   * had after any batch from {@code referenceBatch} on.
   */
  public void checkBatch(long batch, long referenceBatch) {
    Map<List<Long>, Long> timesByStream = new HashMap<>();
    long expectedMillis = Long.MAX_VALUE;
    for (long earlier = 1; earlier < batch; earlier++) {
      addStreamTimes(history.getPlan(earlier).getManifest(), timesByStream);
      if (earlier >= referenceBatch) {
        expectedMillis =
            Math.min(expectedMillis, timesByStream.values().stream().min(Long::compare).orElse(0L));
      }
    }
    BatchHeader header = history.getPlan(batch).getManifest().getHeader();
    if (header.getWatermarkMillis() < expectedMillis) {
      throw createViolation(
          "watermarkMillis=%d of batch=%d is behind expectedMillis=%d, which every stream has had since batch=%d: %s"
              .formatted(
                  header.getWatermarkMillis(),
                  batch,
                  expectedMillis,
                  referenceBatch,
                  timesByStream));
    }
  }

  /** Returns 0 for a time that is in the future by the coordinators' clocks, which may be wrong. */
  private static long getProvenTimeMillis(long eventTimeMillis, BatchHeader header) {
    return eventTimeMillis
            > header.getTimes().getLatestArrivalMillis() + EventTimeLimits.CLOCK_TOLERANCE_MILLIS
        ? 0
        : Math.min(eventTimeMillis, header.getCutTimeMillis());
  }

  /** Keeps for each stream a time that it has certainly reached. */
  private void addStreamTimes(Manifest manifest, Map<List<Long>, Long> timesByStream) {
    BatchHeader header = manifest.getHeader();
    RunList runs = RunList.decodeRuns(manifest.getAcceptedRuns());
    for (int run = 0; run < runs.getRunCount(); run++) {
      long siteId = runs.getSiteId(run);
      long streamId = runs.getStreamId(run);
      long firstSequence = runs.getFirstSequence(run);
      boolean counted = EventTimeLimits.isValid(runs.getMaxEventTime(run), header.getTimes());
      LongStream.range(0, runs.getCount(run))
          .mapToObj(offset -> new SentRecord.Id(siteId, streamId, firstSequence + offset))
          .map(id -> Objects.requireNonNull(history.getRecords().findOriginal(id)))
          .mapToLong(record -> record.getUsage().eventTime())
          .filter(timeMillis -> EventTimeLimits.isValid(timeMillis, header.getTimes()))
          .max()
          .stream()
          .map(timeMillis -> getProvenTimeMillis(timeMillis, header))
          .forEach(
              timeMillis ->
                  timesByStream.merge(
                      List.of(siteId, streamId),
                      timeMillis,
                      (previous, next) -> counted ? next : Math.min(previous, next)));
    }
  }
}
