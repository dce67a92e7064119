package io.tallystream.protocol;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.QuarantinedRecord;
import java.util.List;

/**
 * Derives the id under which a rejected record is sent again. The id depends only on the row of the
 * reject output and its plan's version, so the sequence index bills a correction once however often
 * it is exported or sent. These functions must never change.
 */
public final class CorrectionIds {
  /** The reason of a record that an abandoned history rejected, and may have corrected. */
  public static final String CORRECTED_REASON = "corrected_before_fork";

  /** The reason of a correction whose reject has an earlier one under its other correction id. */
  public static final String REPEATED_REASON = "repeated_correction";

  /** The reason of a record that a restore lost, and that is resent after its correction. */
  public static final String ALREADY_CORRECTED_REASON = "already_corrected";

  /** The reason of a record whose id names an offset that its Kafka topic does not admit. */
  public static final String NOT_ADMITTED_REASON = "offset_not_admitted";

  /** The reason of a record with the id that release 0.1 derives for a row of a registered file. */
  public static final String REGISTERED_FILE_REASON = "file_already_registered";

  /** The reason of a record that arrives after its file was reversed or replaced. */
  public static final String REVERSED_FILE_REASON = "file_reversed";

  /** The corrections of consecutive ids are consecutive between multiples of this sequence. */
  public static final long CONSECUTIVE_SEQUENCE_COUNT = 1L << 38;

  /** The low bits of a correction's stream id, which {@link #derivePartialId} varies. */
  public static final int MISSED_WINDOW_MASK = 0xFFFF;

  private static final int STREAM_FIELD = 1;
  private static final int SEQUENCE_FIELD = 2;
  private static final int STREAM_HASH_BITS = 39;

  /** The high 24 of a stream id's 63 bits mark a stream of corrections. */
  private static final long TAG = 0x7E57_ED80_0000_0000L;

  private static final long TAG_MASK = -1L << STREAM_HASH_BITS;

  // Each seeds the stream hash of one derivation.
  private static final int VERSION_1_KIND = 1;
  private static final int REUSED_ID_KIND = 2;
  private static final int VERSION_2_KIND = 3;
  private static final int PARTLY_COUNTED_KIND = 4;

  /** The site id stays the same. */
  public record CorrectionId(long streamId, long sequence) {}

  private CorrectionIds() {}

  public static String getReason(Columns rejects, int row) {
    return rejects.getString(rejects.getSchema().getFieldCount() - 1, row);
  }

  /** Returns whether {@code record} is quarantined for its id, and not as a poison record. */
  public static boolean isQuarantinedForId(QuarantinedRecord record) {
    return record.getReason().equals(CORRECTED_REASON) || isPossibleCopy(record.getReason());
  }

  /** Returns whether the usage of a reject with {@code reason} may be billed under another id. */
  public static boolean isPossibleCopy(String reason) {
    return reason.equals(REPEATED_REASON)
        || reason.equals(ALREADY_CORRECTED_REASON)
        || reason.equals(NOT_ADMITTED_REASON)
        || reason.equals(REGISTERED_FILE_REASON)
        || reason.equals(REVERSED_FILE_REASON);
  }

  /** Returns whether a reject with {@code reason} has the id of another, accepted record. */
  public static boolean isReusedId(String reason) {
    return reason.equals(JobSchemas.CONFLICT_REASON) || reason.equals(JobSchemas.UNVERIFIED_REASON);
  }

  /**
   * Returns the id for a row of the reject output.
   *
   * @param planVersion that of the row's batch; 0 if version 1 may have exported the row
   */
  public static CorrectionId deriveId(Columns rejects, int row, int planVersion) {
    long streamId = rejects.getLong(STREAM_FIELD, row);
    long sequence = rejects.getLong(SEQUENCE_FIELD, row);
    if (isReusedId(getReason(rejects, row))) {
      return deriveConflictId(rejects, row);
    }
    return deriveId(streamId, sequence, planVersion);
  }

  /** Returns the id that a row of the reject schema has if it is rejected for a reused id. */
  public static CorrectionId deriveConflictId(Columns rejects, int row) {
    // Several different records may have reused the id, so their content tells them apart.
    long[] hash = new long[1];
    Schema schema = rejects.getSchema();
    int reasonField = schema.getFieldCount() - 1;
    int firstAddedField = reasonField;
    while (schema.getField(firstAddedField - 1).added()) {
      firstAddedField--;
    }
    KeyHash.hashRows(rejects, firstAddedField, row, 1, TAG, hash);
    // An added field without a value is left out, so that no upgrade changes a reject's id.
    for (int field = firstAddedField; field < reasonField; field++) {
      long seed = KeyHash.combineHash(hash[0], field);
      if (schema.getField(field).type() == FieldType.STRING) {
        ByteSlice text = rejects.getUtf8(field, row);
        hash[0] = text.length() == 0 ? hash[0] : KeyHash.combineBytes(seed, text);
      } else if (rejects.getLong(field, row) != 0) {
        hash[0] = KeyHash.combineHash(seed, rejects.getLong(field, row));
      }
    }
    return new CorrectionId(
        deriveConflictStreamId(rejects.getLong(STREAM_FIELD, row)), hash[0] >>> 1);
  }

  /** Returns the stream of {@link #deriveConflictId} for the rejects of {@code streamId}. */
  public static long deriveConflictStreamId(long streamId) {
    return toStreamId(hashStream(streamId, REUSED_ID_KIND));
  }

  /** Returns the ids that the correction of an accepted record has under any plan version. */
  public static List<CorrectionId> listPossibleIds(long streamId, long sequence) {
    return List.of(deriveId(streamId, sequence, 0), deriveId(streamId, sequence, 2));
  }

  /** Returns the corrections of {@code ids}, as one set for each of {@link #listPossibleIds}. */
  public static List<RecordIdSet> listPossibleIds(RecordIdSet ids) {
    List<RecordIdSet> sets = List.of(new RecordIdSet(), new RecordIdSet());
    for (RecordIdSet.Range range : ids.listRanges()) {
      for (long offset = 0; offset < range.count(); ) {
        long sequence = range.firstSequence() + offset;
        long count =
            Math.min(
                range.count() - offset,
                CONSECUTIVE_SEQUENCE_COUNT - sequence % CONSECUTIVE_SEQUENCE_COUNT);
        List<CorrectionId> firstIds = listPossibleIds(range.stream().streamId(), sequence);
        for (int index = 0; index < firstIds.size(); index++) {
          CorrectionId first = firstIds.get(index);
          sets.get(index)
              .addIds(
                  new StreamKey(range.stream().siteId(), first.streamId()),
                  first.sequence(),
                  count);
        }
        offset += count;
      }
    }
    return sets;
  }

  /**
   * Returns the streams that the corrections of a stream's rejects can have, apart from the bits of
   * {@link #MISSED_WINDOW_MASK}.
   */
  public static long[] listCorrectionStreams(long streamId) {
    return new long[] {
      toStreamId(hashStream(streamId, VERSION_1_KIND)),
      deriveConflictStreamId(streamId),
      toStreamId(hashStream(streamId, VERSION_2_KIND)),
      toStreamId(hashStream(streamId, PARTLY_COUNTED_KIND))
    };
  }

  /** Returns the id for the correction of an accepted record. */
  public static CorrectionId deriveId(long streamId, long sequence, int planVersion) {
    if (planVersion == 0) {
      return new CorrectionId(toStreamId(hashStream(streamId, VERSION_1_KIND)), sequence);
    }
    return splitHash(hashStream(streamId, VERSION_2_KIND), sequence);
  }

  /**
   * Returns the id for the correction of a record that is partly counted, from plan version 3. It
   * tells a fork's resolution what to bill beside the correction, even without an audit trail.
   *
   * @param missedWindowCount 0 if the record has rows in several partitions
   */
  public static CorrectionId derivePartialId(long streamId, long sequence, int missedWindowCount) {
    return splitHash(
        hashStream(streamId, PARTLY_COUNTED_KIND) ^ Math.min(missedWindowCount, MISSED_WINDOW_MASK),
        sequence);
  }

  private static CorrectionId splitHash(long hash, long sequence) {
    // The hash is a bijection. Its 25 bits that do not fit the stream id go to bits 38 to 62 of the
    // sequence, so runs stay consecutive, and no two ids with sequences below 2^38 collide.
    return new CorrectionId(toStreamId(hash), sequence ^ ((hash & TAG_MASK) >>> 1));
  }

  /** Such a stream is sparse by design, and does not show that its site is alive. */
  public static boolean isCorrectionStream(long streamId) {
    return (streamId & TAG_MASK) == TAG || CompletionIds.isCompletionStream(streamId);
  }

  private static long hashStream(long streamId, int kind) {
    return KeyHash.combineHash(KeyHash.combineHash(TAG, kind), streamId);
  }

  /** Returns the id of a correction stream with the low bits of {@code hash}. */
  public static long toStreamId(long hash) {
    return TAG | (hash & ~TAG_MASK);
  }
}
