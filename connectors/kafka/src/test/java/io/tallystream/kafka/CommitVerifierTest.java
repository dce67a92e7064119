package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CommitVerifierTest {
  private static final TopicPartition PARTITION = new TopicPartition("usage", 0);
  private static final Uuid TOPIC_ID = new Uuid(12, 5);

  private long checksumInLog = 1;
  private final CommitVerifier verifier =
      new CommitVerifier(
          ranges -> Map.of(PARTITION, new MessageFingerprint(9, checksumInLog)), false);

  @Test
  void reportsARefilledLogUntilAConsumerCommitsItsLastMessage() {
    checksumInLog = 2;
    assertThat(findReplacedLogs(1)).containsExactly(PARTITION);
    assertThat(findReplacedLogs(2)).isEmpty();
  }

  @Test
  void comparesAgainAfterAnOutage() {
    assertThat(findReplacedLogs(1)).isEmpty();
    checksumInLog = 2;
    verifier.forgetResults();
    assertThat(findReplacedLogs(1)).containsExactly(PARTITION);
  }

  private Set<TopicPartition> findReplacedLogs(long committedChecksum) {
    OffsetAndMetadata commit =
        new OffsetAndMetadata(
            10,
            "tallystream-3 cluster kafka %s 10 -1 0 last=9/%s"
                .formatted(TOPIC_ID, committedChecksum));
    return verifier.findReplacedLogs(
        List.of(new TopicInspector.Progress(PARTITION, TOPIC_ID, commit, 10)));
  }
}
