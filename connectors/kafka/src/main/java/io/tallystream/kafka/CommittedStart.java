package io.tallystream.kafka;

import io.tallystream.kafka.registry.TopicRefusedException;
import io.tallystream.protocol.TimelineStatus;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** Derives the offset at which a partition is adopted from the commit of any release. */
final class CommittedStart {
  private CommittedStart() {}

  /**
   * Returns an offset before which {@code history} has every message that the group has read.
   *
   * @param receivedEnd the offset after the last one that the cluster has accepted as an id
   * @param groupHasOffsets whether the group has an offset in any partition of the topic
   * @throws TopicRefusedException if the commit does not determine such an offset
   */
  static long findStartOffset(
      TopicInspector.Progress progress,
      TimelineStatus history,
      long receivedEnd,
      boolean groupHasOffsets) {
    OffsetAndMetadata commit = progress.commit();
    if (commit == null) {
      // Release 0.1 committed nothing for an empty partition.
      if (receivedEnd > 0 || (!groupHasOffsets && progress.endOffset() > 0)) {
        throw createRefusal(progress, "the group has no offset; check --group");
      }
      return 0;
    }
    StoredPosition stored = StoredPosition.parseCommit(commit);
    if (stored == null) {
      return commit.offset();
    }
    boolean version1 = stored.owner().equals(StoredPosition.Owner.UNKNOWN);
    if (!stored.topicId().equals(progress.topicId().toString())) {
      throw createRefusal(
          progress, "the group's offset was copied from topic id=" + stored.topicId());
    } else if (!version1 && !stored.owner().clusterId().equals(history.clusterId())) {
      throw createRefusal(
          progress, "the group's offset belongs to cluster=" + stored.owner().clusterId());
    } else if (version1 && receivedEnd > commit.offset()) {
      throw createRefusal(
          progress,
          "release 0.1 has committed offset=%s, but has sent messages up to offset=%s"
              .formatted(commit.offset(), receivedEnd));
    } else if (stored.checkpoints().isContainedIn(history)) {
      return commit.offset();
    }
    long restoredOffset =
        Math.max(
            stored.startOffset(), stored.checkpoints().retainAncestors(history).getLastOffset());
    if (restoredOffset < stored.version1EndOffset()) {
      throw createRefusal(
          progress,
          "the cluster was restored, and may lack messages before offset=%s, at which release 0.1 stopped"
              .formatted(stored.version1EndOffset()));
    }
    return Math.min(commit.offset(), restoredOffset);
  }

  private static TopicRefusedException createRefusal(
      TopicInspector.Progress progress, String cause) {
    return new TopicRefusedException(
        "--from-committed does not apply to topic=%s partition=%s: %s. Pass its first unbilled message as --offsets=%s=OFFSET"
            .formatted(
                progress.partition().topic(),
                progress.partition().partition(),
                cause,
                progress.partition().partition()));
  }
}
