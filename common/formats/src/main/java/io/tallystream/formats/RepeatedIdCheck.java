package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Refuses two different records with one id in different chunks, which {@link RunGrouper} does not
 * compare. It retains two hashes for each id.
 */
public final class RepeatedIdCheck {
  /** The most heap that a record takes, while the table grows. */
  public static final int BYTES_PER_RECORD = 64;

  private final Long2LongMap valueHashesByIdHash = new Long2LongOpenHashMap();

  /** Throws {@link MalformedDataException} if an added record has the same id and other values. */
  public void addChunk(Chunk chunk) {
    Columns records = chunk.records();
    long[] hashes = new long[records.getRowCount()];
    int fieldCount = records.getSchema().getFieldCount();
    KeyHash.hashRows(records, fieldCount, 0, hashes.length, KeyHash.PARTITION_SEED, hashes);
    for (Run run : chunk.runs()) {
      long streamHash =
          KeyHash.combineHash(
              KeyHash.combineHash(KeyHash.PARTITION_SEED, run.siteId()), run.streamId());
      for (int offset = 0; offset < run.rowCount(); offset++) {
        long sequence = run.firstSequence() + offset;
        long idHash = KeyHash.combineHash(streamHash, sequence);
        long valueHash = hashes[run.firstRow() + offset];
        if (valueHashesByIdHash.getOrDefault(idHash, valueHash) != valueHash) {
          throw new MalformedDataException(
              "site_id=%d, stream_id=%d, sequence=%d has other values on a later line; different records need different ids"
                  .formatted(run.siteId(), run.streamId(), sequence));
        }
        valueHashesByIdHash.put(idHash, valueHash);
      }
    }
  }
}
