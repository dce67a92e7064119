package io.tallystream.protocol.events;

import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Utf8;
import io.tallystream.protocol.proto.EventPosition;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reader's position in one event output. A restore can use a batch number again, so the cursor
 * also identifies the timeline, by the plan hash of its batch, which covers all earlier plans.
 */
public record EventCursor(EventPosition position, long checksum) {
  public static final Comparator<EventPosition> POSITION_ORDER =
      Comparator.comparingLong(EventPosition::getBatch)
          .thenComparingInt(EventPosition::getPartition)
          .thenComparingInt(EventPosition::getIndex);

  private static final int END_PARTITION = Integer.MAX_VALUE;
  private static final Pattern TEXT =
      Pattern.compile("([0-9]{1,18})(?:\\.([0-9]{1,9})\\.([0-9]{1,9}))?-([0-9a-f]{16})");

  /** Returns the position after all events of {@code batch}. */
  public static EventPosition getBatchEnd(long batch) {
    return createPosition(batch, END_PARTITION, 0);
  }

  public static EventPosition createPosition(long batch, int partition, int index) {
    return EventPosition.newBuilder()
        .setBatch(batch)
        .setPartition(partition)
        .setIndex(index)
        .build();
  }

  /** Returns the last batch whose events all precede {@code position}. */
  public static long getCompletedBatch(EventPosition position) {
    return position.getBatch() - (position.getPartition() == END_PARTITION ? 0 : 1);
  }

  /** A position inside a batch is valid only for one {@code partitionCount}. */
  public static EventCursor createCursor(
      EventPosition position, String outputName, long planHash, int partitionCount) {
    long checksum =
        KeyHash.combineBytes(
            planHash, Utf8.encodeText(outputName + "/" + formatPosition(position)));
    return new EventCursor(
        position,
        position.getPartition() == END_PARTITION
            ? checksum
            : KeyHash.combineHash(checksum, partitionCount));
  }

  /** Throws {@link MalformedDataException} unless {@link #formatText} can return {@code text}. */
  public static EventCursor parseText(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new MalformedDataException(
          "cursor=\"%s\" must be the Tally-Cursor header of an earlier response".formatted(text));
    }
    long batch = Long.parseLong(parts.group(1));
    return new EventCursor(
        parts.group(2) == null
            ? getBatchEnd(batch)
            : createPosition(
                batch, Integer.parseInt(parts.group(2)), Integer.parseInt(parts.group(3))),
        Long.parseUnsignedLong(parts.group(4), 16));
  }

  public String formatText() {
    return "%s-%016x".formatted(formatPosition(position), checksum);
  }

  private static String formatPosition(EventPosition position) {
    return position.getPartition() == END_PARTITION
        ? Long.toString(position.getBatch())
        : position.getBatch() + "." + position.getPartition() + "." + position.getIndex();
  }
}
