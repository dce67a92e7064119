package io.tallystream.kafka.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionMarksTest {
  @Test
  void detectsTruncationOfAPartitionWhoseLastEventIsUnknown() {
    PartitionMarks marks = PartitionMarks.parseText("0 101 -1 \n");
    assertThat(marks.updateEndOffsets(Map.of(0, 100L))).isFalse();
    assertThat(marks.addEvent(0, 100, "key")).isFalse();
    assertThat(marks.updateEndOffsets(Map.of(0, 101L))).isTrue();
    assertThat(marks.addEvent(0, 101, "key")).isTrue();
  }

  @Test
  void detectsAPartitionThatARecreatedTopicLacks() {
    PartitionMarks marks = PartitionMarks.parseText("0 0 -1 \n1 50 49 key\n2 0 -1 \n");
    assertThat(marks.updateEndOffsets(Map.of(0, 0L))).isFalse();
    assertThat(marks.updateEndOffsets(Map.of(0, 0L, 1, 50L))).isTrue();
  }

  @Test
  void acceptsTruncationOnlyAfterTheLastEvent() {
    PartitionMarks marks = PartitionMarks.parseText("0 101 49 key\n");
    assertThat(marks.updateEndOffsets(Map.of(0, 50L))).isTrue();
    assertThat(marks.updateEndOffsets(Map.of(0, 49L))).isFalse();
  }
}
