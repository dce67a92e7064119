package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.kafka.registry.Adoption;
import io.tallystream.protocol.proto.KafkaTopic;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The original is confirmed up to offset 100, and the mirror has its last message at offset 79. */
class MirrorCheckTest {
  private static final PositionLog.Entry CONFIRMED =
      new PositionLog.Entry(
          0,
          StoredPosition.parseText("tallystream-3 cluster kafka A 100 -1 0 last=99/1"),
          OptionalInt.of(79));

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

  private static void checkOffsets(long startOffset, long endOffset) {
    MirrorCheck.checkOffsets(
        KafkaTopic.getDefaultInstance(),
        Map.of(0, CONFIRMED),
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
