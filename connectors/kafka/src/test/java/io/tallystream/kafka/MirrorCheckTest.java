package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.kafka.registry.Adoption;
import io.tallystream.protocol.proto.KafkaTopic;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The original is confirmed up to offset 100, and the mirror has its last message at offset 79. */
class MirrorCheckTest {
  private static final PositionLog.Entry CONFIRMED = createEntry(" last=99/1", OptionalInt.of(79));

  @Test
  void acceptsOnlyTheOffsetAfterTheLastBilledMessage() {
    assertThatCode(() -> checkOffsets(80, 100)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkOffsets(79, 100))
        .hasMessageContaining("not the last billed message");
    assertThatThrownBy(() -> checkOffsets(81, 100))
        .hasMessageContaining("not the last billed message");
  }

  @Test
  void refusesAnEndOffsetOtherThanTheConfirmedOne() {
    assertThatThrownBy(() -> checkOffsets(80, 101))
        .hasMessageContaining("confirmed only up to offset=100");
    assertThatThrownBy(() -> checkOffsets(80, 99)).hasMessageContaining("billed up to offset=100");
  }

  @Test
  void refusesABilledPartitionWithoutAValueChecksum() {
    for (String suffix : List.of(" last=99/1", " last=120/1", "")) {
      assertThatThrownBy(() -> checkOffsets(createEntry(suffix, OptionalInt.empty()), 80, 100))
          .hasMessageContaining("no checksum of the last billed message in partitions=[0]");
    }
  }

  @Test
  void acceptsAPartitionWithoutAKnownMessageOnlyIfBothTopicsAreAtOffset0() {
    PositionLog.Entry skipped = createEntry(" start=100 v1=0", OptionalInt.empty());
    assertThatThrownBy(() -> checkOffsets(skipped, 80, 100)).hasMessageContaining("no checksum");
    PositionLog.Entry empty =
        new PositionLog.Entry(
            0,
            StoredPosition.parseText("tallystream-3 cluster kafka A 0 -1 0"),
            OptionalInt.empty());
    assertThatThrownBy(() -> checkOffsets(empty, 20, 0)).hasMessageContaining("no checksum");
    assertThatCode(() -> checkOffsets(empty, 0, 0)).doesNotThrowAnyException();
  }

  /** The original was adopted again at offset 130, after the position {@link #CONFIRMED}. */
  @Test
  void comparesAnIdlePartitionWithTheMessageBeforeItsAdoptedOffset() {
    KafkaTopic.Partition.Builder partition =
        KafkaTopic.Partition.newBuilder()
            .addIntervals(KafkaTopic.Interval.newBuilder().setStart(130));
    KafkaTopic withoutChecksum = KafkaTopic.newBuilder().addPartitions(partition).build();
    KafkaTopic original =
        KafkaTopic.newBuilder().addPartitions(partition.setStartChecksum(109)).build();
    List<Map<Integer, PositionLog.Entry>> positionCases = List.of(Map.of(), Map.of(0, CONFIRMED));
    for (Map<Integer, PositionLog.Entry> confirmed : positionCases) {
      checkOffsets(original, confirmed, 110, 130);
      for (long wrongOffset : List.of(80L, 120L)) {
        assertThatThrownBy(() -> checkOffsets(original, confirmed, wrongOffset, 130))
            .hasMessageContaining("not the last billed message");
      }
      assertThatThrownBy(() -> checkOffsets(withoutChecksum, confirmed, 80, 130))
          .hasMessageContaining("no checksum");
    }
  }

  @Test
  void inheritsAChecksumOnlyForTheSameLastMessage() {
    assertThat(createEntry(" last=99/1", OptionalInt.empty()).inheritChecksum(CONFIRMED))
        .isEqualTo(CONFIRMED);
    PositionLog.Entry replaced = createEntry(" last=99/2", OptionalInt.empty());
    assertThat(replaced.inheritChecksum(CONFIRMED)).isEqualTo(replaced);
  }

  private static PositionLog.Entry createEntry(String positionSuffix, OptionalInt valueChecksum) {
    return new PositionLog.Entry(
        0,
        StoredPosition.parseText("tallystream-3 cluster kafka A 100 -1 0" + positionSuffix),
        valueChecksum);
  }

  private static void checkOffsets(long startOffset, long endOffset) {
    checkOffsets(CONFIRMED, startOffset, endOffset);
  }

  private static void checkOffsets(PositionLog.Entry entry, long startOffset, long endOffset) {
    checkOffsets(KafkaTopic.getDefaultInstance(), Map.of(0, entry), startOffset, endOffset);
  }

  private static void checkOffsets(
      KafkaTopic original,
      Map<Integer, PositionLog.Entry> confirmed,
      long startOffset,
      long endOffset) {
    MirrorCheck.checkOffsets(
        original,
        confirmed,
        "copy",
        new Adoption.Request(
            Map.of(0, startOffset),
            Adoption.DefaultStart.NONE,
            "usage",
            Map.of(0, endOffset),
            false),
        ranges ->
            ranges.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, range -> (int) range.getValue().end() - 1)));
  }
}
