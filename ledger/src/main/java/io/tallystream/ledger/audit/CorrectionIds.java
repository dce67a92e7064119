package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;

/**
 * Derives the id under which a rejected record is sent again. The id depends only on the row of the
 * reject output, so the sequence index bills a correction once however often it is exported or
 * sent. These functions must never change.
 */
public final class CorrectionIds {
  private static final String CONFLICT_REASON = "sequence_conflict";
  private static final int STREAM_FIELD = 1;
  private static final int SEQUENCE_FIELD = 2;

  /** The high 24 of a stream id's 63 bits mark a stream of corrections. */
  private static final long TAG = 0x7E57_ED80_0000_0000L;

  private static final long TAG_MASK = -1L << 39;

  /** The site id stays the same. */
  public record CorrectionId(long streamId, long sequence) {}

  private CorrectionIds() {}

  /** Returns whether a row of the reject output reused the id of another record. */
  public static boolean isConflict(Columns rejects, int row) {
    return rejects.getString(rejects.getSchema().getFieldCount() - 1, row).equals(CONFLICT_REASON);
  }

  public static CorrectionId deriveId(Columns rejects, int row) {
    long streamId = rejects.getLong(STREAM_FIELD, row);
    long sequence = rejects.getLong(SEQUENCE_FIELD, row);
    if (!isConflict(rejects, row)) {
      return new CorrectionId(deriveStream(streamId, 1), sequence);
    }
    if (isCorrectionStream(streamId)) {
      // A second version of one correction. The first version counts, so this id stays taken.
      return new CorrectionId(streamId, sequence);
    }
    // Several different records may have reused the id, so their content tells them apart.
    long[] hash = new long[1];
    KeyHash.hashRows(rejects, rejects.getSchema().getFieldCount() - 1, row, 1, TAG, hash);
    return new CorrectionId(deriveStream(streamId, 2), hash[0] >>> 1);
  }

  /** Such a stream is sparse by design, and does not show that its site is alive. */
  static boolean isCorrectionStream(long streamId) {
    return (streamId & TAG_MASK) == TAG;
  }

  private static long deriveStream(long streamId, int kind) {
    return TAG | (KeyHash.combineHash(KeyHash.combineHash(TAG, kind), streamId) & ~TAG_MASK);
  }
}
