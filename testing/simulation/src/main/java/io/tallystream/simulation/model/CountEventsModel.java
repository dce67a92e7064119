package io.tallystream.simulation.model;

import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.Row;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A job that emits up to two events for each record, and then rejects some of the records. */
public final class CountEventsModel implements JobModel {
  private static final Field RECORD_COUNT = Field.ofInteger("record_count");
  public static final EventOutput COUNTS = EventOutput.of("counts", SUBSCRIBER_ID, RECORD_COUNT);

  /** Shares the commits and the stored items with {@link #COUNTS}. */
  private static final EventOutput VOLUMES = EventOutput.of("volumes", UPLINK_BYTES);

  private final Map<Object, Long> countsBySubscriber = new HashMap<>();

  @Override
  public Job getJob() {
    return parameters ->
        Pipeline.readFrom(UsageRecord.SCHEMA)
            .keyBy(SUBSCRIBER_ID)
            .process(List.of(RECORD_COUNT), List.of(), CountEventsModel::countRecord)
            .emitTo(COUNTS, VOLUMES);
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    for (SentRecord record : records) {
      SentRecord.Usage usage = record.getUsage();
      if (usage.uplinkBytes() % 7 == 0) {
        output.addReject(record, "multiple_of_7");
        continue;
      }
      long count = countsBySubscriber.merge(usage.subscriberId(), 1L, Long::sum);
      output.putRow(List.of(usage.subscriberId()), List.of(count));
      for (long index = 0; index < usage.uplinkBytes() % 3; index++) {
        output.getEvents().add(List.of(usage.subscriberId(), count));
      }
    }
  }

  private static void countRecord(Row row, KeyedState state) {
    long count = state.addLong(RECORD_COUNT, 1);
    long uplinkBytes = row.getLong(UPLINK_BYTES);
    state.emitEvent(VOLUMES).setLong(UPLINK_BYTES, uplinkBytes);
    for (long index = 0; index < uplinkBytes % 3; index++) {
      state
          .emitEvent(COUNTS)
          .setLong(SUBSCRIBER_ID, row.getLong(SUBSCRIBER_ID))
          .setLong(RECORD_COUNT, count);
    }
    if (uplinkBytes % 7 == 0) {
      throw new RecordRejectedException("multiple_of_7");
    }
  }
}
