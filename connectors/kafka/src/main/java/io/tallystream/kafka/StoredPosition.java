package io.tallystream.kafka;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of an offset that a source committed.
 *
 * @param streamId with {@code nextSequence}, the state of the {@link PartitionCursor}
 * @param lastMessage the last message that was read, if it is known
 * @param startOffset where an operator had the group start; earlier messages are not its own
 * @param version1EndOffset the offset up to which a source of format version 1 has read
 * @param extensionCount how many extensions of the admitted offsets {@code offset} accounts for
 * @param requirements what a restored cluster must regain before the messages are read again
 */
record StoredPosition(
    Owner owner,
    String topicId,
    long offset,
    long streamId,
    long nextSequence,
    @Nullable MessageFingerprint lastMessage,
    long startOffset,
    long version1EndOffset,
    int extensionCount,
    Requirements requirements,
    HistoryCheckpoints checkpoints) {
  private static final String CURSOR_PATTERN = " (-1|\\d{1,18}) (\\d{1,18})";
  private static final Pattern VERSION_1 = Pattern.compile("tallystream-1 (\\S+)" + CURSOR_PATTERN);
  private static final Pattern VERSIONS_2_AND_3 =
      Pattern.compile(
          "tallystream-[23] (\\S+) (\\S+) (\\S+) (\\d{1,18})"
              + CURSOR_PATTERN
              + "(?: last=(?<last>\\d{1,18})/(?<checksum>\\d{1,10}))?"
              + "(?: start=(?<start>\\d{1,18}) v1=(?<v1>\\d{1,18}))?"
              + "(?: extensions=(?<extensions>\\d{1,9}))?"
              + "(?: added_fields=(?<addedFields>\\d{1,9}))?"
              + "(?<adoption> adopted)?"
              + "(?<checkpoints>"
              + HistoryCheckpoints.PATTERN
              + ")");

  /** The cluster that has the records, and the Kafka cluster whose offsets they had. */
  record Owner(String clusterId, String kafkaClusterId) {
    /** Version 1 names neither. */
    static final Owner UNKNOWN = new Owner("?", "?");
  }

  /**
   * The parts of the cluster's metadata with which a partition was read. Release 0.4 cannot parse
   * any but {@link #NONE}, so the others need feature level {@link #FEATURE_LEVEL}.
   *
   * @param addedFieldCount the input fields that job upgrades have appended
   * @param excludesOffsets whether an adoption excludes some of the partition's offsets
   */
  record Requirements(int addedFieldCount, boolean excludesOffsets) {
    static final Requirements NONE = new Requirements(0, false);
    static final int FEATURE_LEVEL = 5;

    String formatText() {
      return (addedFieldCount == 0 ? "" : " added_fields=" + addedFieldCount)
          + (excludesOffsets ? " adopted" : "");
    }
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
        null,
        0,
        commit.offset(),
        0,
        Requirements.NONE,
        HistoryCheckpoints.EMPTY);
  }

  /** Returns null unless {@code text} is a result of {@link #formatText}, or of version 2. */
  static @Nullable StoredPosition parseText(String text) {
    Matcher second = VERSIONS_2_AND_3.matcher(text);
    if (!second.matches()) {
      return null;
    }
    return new StoredPosition(
        new Owner(second.group(1), second.group(2)),
        second.group(3),
        Long.parseLong(second.group(4)),
        Long.parseLong(second.group(5)),
        Long.parseLong(second.group(6)),
        second.group("last") == null
            ? null
            : new MessageFingerprint(
                Long.parseLong(second.group("last")), Long.parseLong(second.group("checksum"))),
        Long.parseLong(Objects.requireNonNullElse(second.group("start"), "0")),
        Long.parseLong(Objects.requireNonNullElse(second.group("v1"), "0")),
        Integer.parseInt(Objects.requireNonNullElse(second.group("extensions"), "0")),
        new Requirements(
            Integer.parseInt(Objects.requireNonNullElse(second.group("addedFields"), "0")),
            second.group("adoption") != null),
        HistoryCheckpoints.parseText(second.group("checkpoints")));
  }

  String formatText() {
    return "tallystream-3 %s %s %s %s %s %s%s start=%s v1=%s%s%s%s"
        .formatted(
            owner.clusterId(),
            owner.kafkaClusterId(),
            topicId,
            offset,
            streamId,
            nextSequence,
            lastMessage == null
                ? ""
                : " last=" + lastMessage.offset() + "/" + lastMessage.checksum(),
            startOffset,
            version1EndOffset,
            extensionCount == 0 ? "" : " extensions=" + extensionCount,
            requirements.formatText(),
            checkpoints.formatText());
  }

  StoredPosition withOwner(Owner newOwner) {
    return new StoredPosition(
        newOwner,
        topicId,
        offset,
        streamId,
        nextSequence,
        lastMessage,
        startOffset,
        version1EndOffset,
        extensionCount,
        requirements,
        checkpoints);
  }
}
