package io.tallystream.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.SiteReadQueue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteReadQueueTest {
  private final List<String> readOrder = new ArrayList<>();

  @Test
  void givesHalfOfTheBytesToTheOldestBacklog() {
    Simulator simulator = new Simulator(1);
    simulator
        .createHost("worker")
        .startProcess(
            environment -> {
              SiteReadQueue queue =
                  new SiteReadQueue(environment.getEventLoop(), environment.getMetrics());
              for (String site : List.of("a", "b", "c", "d", "e")) {
                submitRead(queue, site, SiteReadQueue.NO_BACKLOG, 50);
              }
              submitRead(queue, "newer", 20, 100);
              submitRead(queue, "older", 10, 100);
            });
    simulator.runFor(100);
    assertThat(readOrder).containsExactly("older", "a", "b", "newer", "c", "d", "e");
  }

  private void submitRead(
      SiteReadQueue queue, String site, long backlogStartMillis, int byteCount) {
    queue.submitRead(
        () -> {
          readOrder.add(site);
          return byteCount;
        },
        backlogStartMillis,
        () -> {});
  }
}
