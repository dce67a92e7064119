package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.TimelineStatus;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each commit has offset 9, and the cluster's history ends with batch 5. */
class CommittedStartTest {
  private static final Uuid TOPIC_ID = new Uuid(12, 5);
  private static final TimelineStatus HISTORY =
      new TimelineStatus(
          "cluster", 0, 5, 1, false, List.of(), "", List.of(new TimelineStatus.Branch(1, 5)));

  @ParameterizedTest
  @CsvSource({
    "'', 9",
    "tallystream-1 TOPIC 0 9, 9",
    "tallystream-2 cluster kafka TOPIC 9 0 9 5:1:7, 9",
    "tallystream-3 cluster kafka TOPIC 9 0 9 last=8/77 start=2 v1=0 5:1:7, 9",
    "tallystream-2 cluster kafka TOPIC 9 0 9 4:1:3 8:1:7, 3",
    "tallystream-3 cluster kafka TOPIC 9 0 9 start=2 v1=0 8:1:7, 2"
  })
  void startsAfterWhatTheHistoryHas(String metadata, long expectedOffset) {
    assertThat(findStartOffset(metadata, 9, true)).isEqualTo(expectedOffset);
  }

  @ParameterizedTest
  @CsvSource({
    ", has no offset",
    "tallystream-1 original 0 9, copied from topic id=original",
    "tallystream-2 other kafka TOPIC 9 0 9, belongs to cluster=other",
    "tallystream-1 TOPIC 0 9, has sent messages up to offset=10",
    "tallystream-3 cluster kafka TOPIC 9 0 9 start=0 v1=4 8:1:4, was restored"
  })
  void refusesACommitThatDeterminesNoStart(String metadata, String expectedMessage) {
    assertThatThrownBy(() -> findStartOffset(metadata, 10, true))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void startsAnUnreadPartitionAtZeroOnlyIfTheGroupHasOtherOffsets() {
    assertThat(findStartOffset(null, 0, true)).isZero();
    assertThatThrownBy(() -> findStartOffset(null, 0, false)).hasMessageContaining("check --group");
  }

  private static long findStartOffset(String metadata, long receivedEnd, boolean groupHasOffsets) {
    OffsetAndMetadata commit =
        metadata == null
            ? null
            : new OffsetAndMetadata(9, metadata.replace("TOPIC", TOPIC_ID.toString()));
    return CommittedStart.findStartOffset(
        new TopicInspector.Progress(new TopicPartition("usage", 0), TOPIC_ID, commit, 20),
        HISTORY,
        receivedEnd,
        groupHasOffsets);
  }
}
