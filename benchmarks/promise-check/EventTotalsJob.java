package com.example;

import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.MAX_VOLUME_BYTES;
import static io.tallystream.metering.UsageRecord.SCHEMA;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import java.util.List;

/** Computes the rows of usage-totals, and emits an event if uplink_bytes is a multiple of 64. */
public final class EventTotalsJob implements Job {
  private static final Field RECORD_COUNT = Field.ofInteger("record_count");
  private static final EventOutput SAMPLES =
      EventOutput.of("samples", SUBSCRIBER_ID, DOWNLINK_BYTES);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(SCHEMA)
        .rejectIf(
            row ->
                Math.max(row.getLong(UPLINK_BYTES), row.getLong(DOWNLINK_BYTES)) > MAX_VOLUME_BYTES,
            "volume_too_large")
        .keyBy(SUBSCRIBER_ID)
        .process(
            List.of(UPLINK_BYTES, DOWNLINK_BYTES, RECORD_COUNT),
            List.of(),
            EventTotalsJob::addRecord)
        .emitTo(SAMPLES);
  }

  /** Emits first, so that an overflow of a sum must discard the event. */
  private static void addRecord(Row row, KeyedState state) {
    if (row.getLong(UPLINK_BYTES) % 64 == 0) {
      state
          .emitEvent(SAMPLES)
          .setLong(SUBSCRIBER_ID, row.getLong(SUBSCRIBER_ID))
          .setLong(DOWNLINK_BYTES, row.getLong(DOWNLINK_BYTES));
    }
    state.addLong(UPLINK_BYTES, row.getLong(UPLINK_BYTES));
    state.addLong(DOWNLINK_BYTES, row.getLong(DOWNLINK_BYTES));
    state.addLong(RECORD_COUNT, 1);
  }
}
