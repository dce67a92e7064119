package io.tallystream.protocol;

import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.util.OptionalLong;

/**
 * The ids of completions: corrections that count only where a partly counted record is missing,
 * from plan version 5. These functions must never change.
 *
 * <p>The stream id names the missing part: 31 bits of a tag, 4 bits of a stage index, and 28 bits
 * of an argument. In stage 0, the argument is the number of missed windows, which are the record's
 * earliest. In a later stage, it is the digest of the rows that the stage refused. The sequence is
 * a hash of the reject's stream id plus its sequence, so consecutive ids stay consecutive.
 */
public final class CompletionIds {
  public static final long MIN_STREAM_ID = 0x7E57_EC01_0000_0000L;

  private static final long TAG = MIN_STREAM_ID;
  private static final long TAG_MASK = -1L << 32;
  private static final int ARGUMENT_BITS = 28;
  private static final int ARGUMENT_MASK = (1 << ARGUMENT_BITS) - 1;
  private static final int MAX_STAGE_INDEX = 15;

  private CompletionIds() {}

  public static boolean isCompletionStream(long streamId) {
    return (streamId & TAG_MASK) == TAG;
  }

  /** Returns the stream that completes a reject with {@code reason}, if a stream can name that. */
  public static OptionalLong findStreamId(String reason) {
    int windowCount = PartialRejects.parseMissedWindowCount(reason);
    if (windowCount > 0 && reason.equals(PartialRejects.formatMissedWindowsReason(windowCount))) {
      return OptionalLong.of(TAG | windowCount);
    }
    return PartialRejects.parseStageRefusal(reason)
        .filter(refusal -> refusal.stageIndex() <= MAX_STAGE_INDEX)
        .map(
            refusal ->
                OptionalLong.of(
                    TAG | (long) refusal.stageIndex() << ARGUMENT_BITS | refusal.rowDigest()))
        .orElse(OptionalLong.empty());
  }

  /** Returns the id in {@code completionStreamId} for the reject of the given id. */
  public static CorrectionId deriveId(long completionStreamId, long streamId, long sequence) {
    return new CorrectionId(completionStreamId, deriveSequence(streamId, sequence));
  }

  /** Returns the sequence of every completion of the given id. */
  public static long deriveSequence(long streamId, long sequence) {
    return (KeyHash.combineHash(TAG, streamId) + sequence) & Long.MAX_VALUE;
  }

  /** Returns the first stage in which a record of {@code streamId} counts. */
  public static int getStageIndex(long streamId) {
    return isCompletionStream(streamId) ? (int) (streamId >>> ARGUMENT_BITS) & MAX_STAGE_INDEX : 0;
  }

  /** Returns in how many of its earliest windows a record of {@code streamId} counts; 0 for all. */
  public static int getWindowCount(long streamId) {
    return isCompletionStream(streamId) && getStageIndex(streamId) == 0 ? getArgument(streamId) : 0;
  }

  /** Returns the bits of {@code value}, a stream id or a digest, that an argument holds. */
  public static int getArgument(long value) {
    return (int) value & ARGUMENT_MASK;
  }
}
