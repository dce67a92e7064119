package io.tallystream.metering;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;

/** The usage record that sites send, and the rules that all metering jobs share. */
public final class UsageRecord {
  public static final Field SUBSCRIBER_ID = Field.ofDigits("subscriber_id");
  public static final Field EVENT_TIME = Field.ofTimestamp("event_time");
  public static final Field RATING_GROUP =
      Field.ofInteger("rating_group", 0, 0xFFFF_FFFFL).asOptional();
  public static final Field UPLINK_BYTES = Field.ofInteger("uplink_bytes", 0, Long.MAX_VALUE);
  public static final Field DOWNLINK_BYTES = Field.ofInteger("downlink_bytes", 0, Long.MAX_VALUE);

  public static final Schema SCHEMA =
      Schema.of(SUBSCRIBER_ID, EVENT_TIME, RATING_GROUP, UPLINK_BYTES, DOWNLINK_BYTES);

  /** The greatest volume in one direction that a billable record may report. */
  public static final long MAX_VOLUME_BYTES = 1L << 50;

  private UsageRecord() {}

  /** Returns the usage records, with those above {@link #MAX_VOLUME_BYTES} rejected. */
  static RecordStream readBillableRecords() {
    return rejectLargeVolumes(Pipeline.readFrom(SCHEMA));
  }

  static RecordStream rejectLargeVolumes(RecordStream records) {
    return records.rejectIf(
        row ->
            row.getLong(UPLINK_BYTES) > MAX_VOLUME_BYTES
                || row.getLong(DOWNLINK_BYTES) > MAX_VOLUME_BYTES,
        "volume_too_large");
  }

  static Aggregate[] createTotals() {
    return new Aggregate[] {
      Aggregate.sum(UPLINK_BYTES), Aggregate.sum(DOWNLINK_BYTES), Aggregate.count("record_count")
    };
  }
}
