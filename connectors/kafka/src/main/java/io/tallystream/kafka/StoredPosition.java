package io.tallystream.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of an offset that a source committed.
 *
 * @param streamId with {@code nextSequence}, the state of the {@link PartitionCursor}
 */
record StoredPosition(
    Owner owner,
    String topicId,
    long offset,
    long streamId,
    long nextSequence,
    HistoryCheckpoints checkpoints) {
  private static final String CURSOR_PATTERN = " (-1|\\d{1,18}) (\\d{1,18})";
  private static final Pattern VERSION_1 = Pattern.compile("tallystream-1 (\\S+)" + CURSOR_PATTERN);
  private static final Pattern VERSION_2 =
      Pattern.compile(
          "tallystream-2 (\\S+) (\\S+) (\\S+) (\\d{1,18})%s(%s)"
              .formatted(CURSOR_PATTERN, HistoryCheckpoints.PATTERN));

  /** The cluster that has the records, and the Kafka cluster whose offsets they had. */
  record Owner(String clusterId, String kafkaClusterId) {
    /** Version 1 names neither. */
    static final Owner UNKNOWN = new Owner("?", "?");
  }

  /** Returns null for the commit of an operator or of another application. */
  static @Nullable StoredPosition parseCommit(OffsetAndMetadata commit) {
    Matcher first = VERSION_1.matcher(commit.metadata());
    if (!first.matches()) {
      return parseText(commit.metadata());
    }
    return new StoredPosition(
        Owner.UNKNOWN,
        first.group(1),
        commit.offset(),
        Long.parseLong(first.group(2)),
        Long.parseLong(first.group(3)),
        HistoryCheckpoints.EMPTY);
  }

  /** Returns null unless {@code text} is a result of {@link #formatText}. */
  static @Nullable StoredPosition parseText(String text) {
    Matcher second = VERSION_2.matcher(text);
    if (!second.matches()) {
      return null;
    }
    return new StoredPosition(
        new Owner(second.group(1), second.group(2)),
        second.group(3),
        Long.parseLong(second.group(4)),
        Long.parseLong(second.group(5)),
        Long.parseLong(second.group(6)),
        HistoryCheckpoints.parseText(second.group(7)));
  }

  String formatText() {
    return "tallystream-2 %s %s %s %s %s %s%s"
        .formatted(
            owner.clusterId(),
            owner.kafkaClusterId(),
            topicId,
            offset,
            streamId,
            nextSequence,
            checkpoints.formatText());
  }

  StoredPosition withOwner(Owner newOwner) {
    return new StoredPosition(newOwner, topicId, offset, streamId, nextSequence, checkpoints);
  }
}
