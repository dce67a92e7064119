package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MapQueueTest {
  private final MapQueue<String> queue = new MapQueue<>();

  @Test
  void takesOldestBatchWhoseRecipientsHaveCapacity() {
    queue.addTasks(9, List.of("a"), List.of("9.0"));
    queue.addTasks(7, List.of("a", "b"), List.of("7.0", "7.1"));
    assertThat(queue.takeTask(worker -> true)).isEqualTo("7.0");
    assertThat(queue.takeTask("a"::equals)).isEqualTo("9.0");
    assertThat(queue.takeTask("a"::equals)).isNull();
    assertThat(queue.takeTask(worker -> true)).isEqualTo("7.1");
    assertThat(queue.getTaskCount()).isZero();
  }

  @Test
  void cancelsTasksUpToBatch() {
    queue.addTasks(1, List.of("a"), List.of("1.0", "1.1"));
    queue.addTasks(2, List.of("a"), List.of("2.0"));
    queue.addTasks(3, List.of("a"), List.of("3.0"));
    assertThat(queue.cancelTasks(2)).isEqualTo(3);
    assertThat(queue.takeTask(worker -> true)).isEqualTo("3.0");
  }
}
