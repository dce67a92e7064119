package io.tallystream.kafka;

import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.client.Frame;
import io.tallystream.protocol.sources.kafka.OverflowStreams;
import io.tallystream.protocol.sources.kafka.UndecodableReasons;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Collects the rejects of one message, which together hold all of its undecodable text.
 *
 * <p>A position gives only one id. Any further reject without an id of its own gets an overflow id,
 * from the message's position and its number of such rejects. This derivation must never change: a
 * message that is read again would be offered for correction again.
 *
 * <p>An overflow stream gives each offset 2^n sequences, for the least n that suffices. Unused ones
 * are declared empty, because the cluster limits the rate of new streams and gaps.
 */
final class MessageRejects {
  private static final int MAX_ERROR_LENGTH = 250;
  private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}");

  /** Bounds the empty ids before a message's overflow ids. A longer gap stays open. */
  private static final int MAX_EMPTY_ID_COUNT = 4096;

  private record UnidentifiedRecord(RejectedText text, MalformedDataException error) {}

  private final ConsumerRecord<byte[], byte[]> message;
  private final boolean possibleCopy;
  private final int messageChecksum;
  private final List<Frame> frames = new ArrayList<>();
  private final List<UnidentifiedRecord> unidentifiedRecords = new ArrayList<>();
  private final List<String> overflowReasons = new ArrayList<>();

  /** {@code possibleCopy} says whether the message may have been rejected under another id. */
  MessageRejects(ConsumerRecord<byte[], byte[]> message, boolean possibleCopy) {
    this.message = message;
    this.possibleCopy = possibleCopy;
    long contentHash =
        KeyHash.combineHash(MessageFingerprint.computeValueChecksum(message), message.timestamp());
    messageChecksum = Long.hashCode(contentHash);
  }

  /**
   * Rejects a record under its own id.
   *
   * @param isWholeObject false for a fragment, which release 0.4 rejected under its position
   */
  void addIdentified(
      long siteId,
      long streamId,
      long sequence,
      RejectedText text,
      MalformedDataException error,
      boolean isWholeObject) {
    List<String> reasons =
        formatReasons(text, error, text.computeChecksum(), possibleCopy && !isWholeObject);
    frames.add(Frame.createReject(siteId, streamId, sequence, reasons.get(0)));
    overflowReasons.addAll(reasons.subList(1, reasons.size()));
  }

  void addUnidentified(RejectedText text, MalformedDataException error) {
    unidentifiedRecords.add(new UnidentifiedRecord(text, error));
  }

  boolean needsPositionId() {
    return !unidentifiedRecords.isEmpty();
  }

  /** Rejects the first record without an id under the message's position. */
  void assignPositionId(long siteId, long streamId) {
    List<String> reasons = new ArrayList<>();
    for (UnidentifiedRecord record : unidentifiedRecords) {
      reasons.addAll(
          formatReasons(
              record.text(),
              record.error(),
              messageChecksum,
              possibleCopy || record.text().mayHaveId()));
    }
    frames.add(Frame.createReject(siteId, streamId, message.offset(), reasons.get(0)));
    overflowReasons.addAll(reasons.subList(1, reasons.size()));
  }

  /**
   * Assigns the overflow ids, and returns all frames. Call it once.
   *
   * @param compacted whether the offsets since the previous message may have held other messages
   */
  List<Frame> takeFrames(PartitionCursor cursor, boolean compacted) {
    if (overflowReasons.isEmpty()) {
      return frames;
    }
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(overflowReasons.size() - 1);
    // The topic's own site keeps few streams, because the registry lists all of them.
    long siteId = cursor.getSiteId() ^ 1;
    long streamId =
        OverflowStreams.deriveStreamId(cursor.getStreamId(message.leaderEpoch()), bitCount);
    long sequence = message.offset() << bitCount;
    long unusedCount =
        cursor.takeOverflowSequences(bitCount, streamId, sequence, overflowReasons.size());
    if (unusedCount > 0
        && unusedCount <= MAX_EMPTY_ID_COUNT
        && (!compacted || unusedCount < 1L << bitCount)) {
      frames.add(
          Frame.createEmptyRange(siteId, streamId, sequence - unusedCount, (int) unusedCount));
    }
    for (String reason : overflowReasons) {
      frames.add(Frame.createReject(siteId, streamId, sequence++, reason));
    }
    return frames;
  }

  /** The later parts of a text are possible copies, because its first part is corrected. */
  private List<String> formatReasons(
      RejectedText text, MalformedDataException error, int checksum, boolean isPossibleCopy) {
    String errorText = String.valueOf(error.getMessage());
    String cause =
        CONTROL_CHARACTERS
            .matcher(errorText.substring(0, Math.min(errorText.length(), MAX_ERROR_LENGTH)))
            .replaceAll(" ");
    List<String> values = text.formatParts();
    List<String> reasons = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      String header =
          UndecodableReasons.formatHeader(
              isPossibleCopy || index > 0,
              message.topic(),
              message.partition(),
              message.offset(),
              checksum);
      String part = values.size() == 1 ? "" : " part=%s/%s".formatted(index + 1, values.size());
      reasons.add("%s%s: %s; %s".formatted(header, part, cause, values.get(index)));
    }
    return reasons;
  }
}
