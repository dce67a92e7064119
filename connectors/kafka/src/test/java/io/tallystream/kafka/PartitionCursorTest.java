package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.kafka.PartitionCursor.Continuity;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cursor has read a message at offset 7, and transaction markers up to offset 10. */
class PartitionCursorTest {
  private final PartitionCursor cursor = new PartitionCursor(new Uuid(12, 5), 0);

  @BeforeEach
  void resumeFromCommit() {
    PartitionCursor earlier = cursor.copyCursor();
    earlier.setLastMessage(createMessage(7, "last"));
    earlier.advanceTo(new OffsetAndMetadata(10));
    String metadata =
        earlier
            .toStoredPosition(StoredPosition.Owner.UNKNOWN, HistoryCheckpoints.EMPTY)
            .formatText();
    cursor.resumeAt(earlier.getPosition(), StoredPosition.parseText(metadata));
    assertThat(checkFetch(10, "next")).isEqualTo(Continuity.REFETCH);
    assertThat(cursor.getFetchPosition().offset()).isEqualTo(7);
  }

  @Test
  void comparesTheLastMessageAgainAfterAReconnection() {
    assertThat(checkFetch(7, "last")).isEqualTo(Continuity.CONTINUES);
    assertThat(checkFetch(10, "next")).isEqualTo(Continuity.CONTINUES);
    cursor.markUnverified();
    assertThat(checkFetch(10, "next")).isEqualTo(Continuity.REFETCH);
    assertThat(checkFetch(7, "other")).isEqualTo(Continuity.DIVERGED);
  }

  @Test
  void detectsAMessageAtTheOffsetOfAMarker() {
    assertThat(checkFetch(7, "last")).isEqualTo(Continuity.CONTINUES);
    assertThat(checkFetch(9, "other")).isEqualTo(Continuity.DIVERGED);
  }

  @Test
  void keepsItsLeaderEpochAfterAnEmptyFetch() {
    cursor.advanceTo(new OffsetAndMetadata(11, Optional.of(4), ""));
    cursor.advanceTo(new OffsetAndMetadata(11));
    assertThat(cursor.getPosition().leaderEpoch()).contains(4);
  }

  @Test
  void detectsAMissingLastMessage() {
    assertThat(checkFetch(10, "next")).isEqualTo(Continuity.DIVERGED);
  }

  @Test
  void comparesTheLastMessageBeforeItRereadsAfterARewind() {
    cursor.rewindTo(new OffsetAndMetadata(3));
    assertThat(checkFetch(3, "early")).isEqualTo(Continuity.REFETCH);
    assertThat(checkFetch(7, "last")).isEqualTo(Continuity.REFETCH);
    assertThat(cursor.getFetchPosition().offset()).isEqualTo(3);
    assertThat(checkFetch(3, "early")).isEqualTo(Continuity.CONTINUES);
  }

  private Continuity checkFetch(long offset, String value) {
    return cursor.checkFetch(
        List.of(createMessage(offset, value)), new OffsetAndMetadata(offset + 1), false);
  }

  private static ConsumerRecord<byte[], byte[]> createMessage(long offset, String value) {
    return new ConsumerRecord<>("usage", 0, offset, null, value.getBytes(UTF_8));
  }
}
