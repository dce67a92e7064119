package io.tallystream.benchmarks.engine;

import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.metering.UsageRecord;
import java.util.List;

/**
 * Computes the totals of {@code usage-totals} with per-record functions in every step, as a user's
 * job would, so that the same checker verifies it.
 */
public abstract class PerRecordJob implements Job {
  private static final Field RECORD_COUNT = Field.ofInteger("record_count");
  private static final Field SUBSCRIBER_TEXT = Field.ofString(SUBSCRIBER_ID.name());

  /** Keeps the key as a long. */
  public static final class LongKeys extends PerRecordJob {
    public LongKeys() {
      super(SUBSCRIBER_ID);
    }
  }

  /** Formats the key as a string. */
  public static final class StringKeys extends PerRecordJob {
    public StringKeys() {
      super(SUBSCRIBER_TEXT);
    }
  }

  private final Field key;

  private PerRecordJob(Field key) {
    this.key = key;
  }

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    boolean stringKeys = key.equals(SUBSCRIBER_TEXT);
    return Pipeline.readFrom(UsageRecord.SCHEMA)
        .filter(row -> row.getLong(DOWNLINK_BYTES) <= UsageRecord.MAX_VOLUME_BYTES)
        .map(
            Schema.of(key, UPLINK_BYTES, DOWNLINK_BYTES),
            (row, output) -> {
              if (stringKeys) {
                output.setString(key, row.getString(SUBSCRIBER_ID));
              } else {
                output.setLong(key, row.getLong(SUBSCRIBER_ID));
              }
              output.setLong(UPLINK_BYTES, row.getLong(UPLINK_BYTES));
              output.setLong(DOWNLINK_BYTES, row.getLong(DOWNLINK_BYTES));
            })
        .keyBy(key)
        .process(
            List.of(UPLINK_BYTES, DOWNLINK_BYTES, RECORD_COUNT),
            List.of(),
            (row, state) -> {
              state.addLong(UPLINK_BYTES, row.getLong(UPLINK_BYTES));
              state.addLong(DOWNLINK_BYTES, row.getLong(DOWNLINK_BYTES));
              state.addLong(RECORD_COUNT, 1);
            });
  }
}
