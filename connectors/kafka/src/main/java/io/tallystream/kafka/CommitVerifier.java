package io.tallystream.kafka;

import io.tallystream.protocol.IntervalSet.Interval;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the commits that seem to cover their partitions only because Kafka has truncated or
 * replaced the logs, before a consumer has noticed that. Not thread-safe.
 */
final class CommitVerifier {
  private final Function<Map<TopicPartition, Interval>, Map<TopicPartition, MessageFingerprint>>
      lastMessageReader;
  private final boolean compacted;

  /** The last messages of the first commits that were seen. A running consumer wrote any other. */
  private final Map<TopicPartition, MessageFingerprint> firstMessages = new HashMap<>();

  private final Map<TopicPartition, Boolean> matchesByPartition = new HashMap<>();

  CommitVerifier(
      Function<Map<TopicPartition, Interval>, Map<TopicPartition, MessageFingerprint>>
          lastMessageReader,
      boolean compacted) {
    this.lastMessageReader = lastMessageReader;
    this.compacted = compacted;
  }

  /** Call it after an outage of Kafka, which may return with other logs. */
  void forgetResults() {
    firstMessages.clear();
    matchesByPartition.clear();
  }

  /** Returns the partitions whose logs end at the commit, but with another message. */
  Set<TopicPartition> findReplacedLogs(List<TopicInspector.Progress> partitions) {
    Map<TopicPartition, Interval> uncheckedRanges = new HashMap<>();
    Set<TopicPartition> suspects = new HashSet<>();
    for (TopicInspector.Progress progress : partitions) {
      StoredPosition stored =
          progress.commit() == null ? null : StoredPosition.parseCommit(progress.commit());
      MessageFingerprint last = stored == null ? null : stored.lastMessage();
      if (stored == null
          || last == null
          || !stored.topicId().equals(progress.topicId().toString())) {
        continue;
      }
      if (firstMessages.computeIfAbsent(progress.partition(), partition -> last).equals(last)
          && stored.offset() == progress.endOffset()
          && last.offset() < stored.offset()) {
        suspects.add(progress.partition());
        uncheckedRanges.put(progress.partition(), new Interval(last.offset(), stored.offset()));
      }
    }
    uncheckedRanges.keySet().removeAll(matchesByPartition.keySet());
    Map<TopicPartition, MessageFingerprint> lastMessages = lastMessageReader.apply(uncheckedRanges);
    for (TopicPartition partition : uncheckedRanges.keySet()) {
      MessageFingerprint expected = Objects.requireNonNull(firstMessages.get(partition));
      MessageFingerprint actual = lastMessages.get(partition);
      // Without a message in the range, there is none to read there either.
      matchesByPartition.put(
          partition,
          actual == null
              || actual.equals(expected)
              || (compacted && actual.offset() != expected.offset()));
    }
    suspects.removeIf(partition -> matchesByPartition.getOrDefault(partition, false));
    return suspects;
  }
}
