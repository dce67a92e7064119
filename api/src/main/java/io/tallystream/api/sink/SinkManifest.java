package io.tallystream.api.sink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;

/**
 * Which input records a batch holds. A sink must keep only {@code encoded}; the other values are
 * for sinks that show manifests to their own readers.
 *
 * @param encoded opaque bytes for {@link Sink#readBatch}
 * @param runs the accepted records of the whole batch, as rows of {@link #RUN_SCHEMA}
 * @param recordCount the sum of the runs' counts
 * @param excludedCount the records of the whole batch whose ids were accepted before
 * @param conflictCount the excluded records that this shard's partitions found to reuse an id
 * @param rejectedCount the accepted records that this shard's partitions rejected
 */
public record SinkManifest(
    ByteSlice encoded,
    long cutTimeMillis,
    PackedRows runs,
    long recordCount,
    long excludedCount,
    long conflictCount,
    long rejectedCount) {
  /** A run is {@code count} consecutive sequences of one stream. */
  public static final Schema RUN_SCHEMA =
      Schema.of(
          Field.ofInteger("site_id"),
          Field.ofInteger("stream_id"),
          Field.ofInteger("first_sequence"),
          Field.ofInteger("count"),
          Field.ofInteger("max_event_time"));
}
