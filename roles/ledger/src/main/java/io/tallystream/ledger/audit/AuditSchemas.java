package io.tallystream.ledger.audit;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.util.stream.Stream;

/** The schemas of the audit trail's tables. */
public final class AuditSchemas {
  /** Accepted runs, and also gaps. */
  public static final Schema RUNS = createSchema("site_id", "stream_id", "first_sequence", "count");

  public static final Schema PARTITIONS =
      createSchema("partition", "epoch", "attempt", "row_count");

  /** One row for each partition of a shard, in order. */
  public static final Schema WINNERS = createSchema("epoch", "attempt");

  /**
   * Cumulative. The fields up to {@code excluded} are the same on every shard, and the others add
   * up. The three after {@code site_id} describe the site's latest run, corrections aside.
   */
  public static final Schema SITE_COUNTERS =
      createSchema(
          "site_id",
          "last_cut_time",
          "last_stream_id",
          "next_sequence",
          "accepted",
          "excluded",
          "filtered",
          "rejected",
          "conflicts");

  /** One batch's increments of the last four fields of {@link #SITE_COUNTERS}. */
  public static final Schema SITE_COUNTS =
      createSchema("site_id", "excluded", "filtered", "rejected", "conflicts");

  private AuditSchemas() {}

  static Schema createSchema(String... integerFieldNames) {
    return new Schema(Stream.of(integerFieldNames).map(Field::ofInteger).toList());
  }
}
