package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReceiverSelectorTest {
  private static final List<Endpoint> RECEIVERS =
      IntStream.range(0, 300).mapToObj(index -> new Endpoint("worker-" + index, 7000)).toList();

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void leavesFailedDomainOfAdjacentReceiversWithinFewAttempts() {
    List<Endpoint> failedDomain = RECEIVERS.subList(0, 30);
    for (int site = 0; site < 4000; site++) {
      ReceiverSelector selector = new ReceiverSelector(RECEIVERS, site % 30, random);
      int attemptCount = 0;
      while (failedDomain.contains(selector.getCurrent())) {
        selector.selectNext("", false);
        attemptCount++;
      }
      assertThat(attemptCount).isBetween(1, 7);
    }
  }

  @Test
  void triesEveryReceiverBeforeRepeatingOne() {
    ReceiverSelector selector = new ReceiverSelector(RECEIVERS, 5, random);
    List<Endpoint> tried = new ArrayList<>();
    while (tried.size() < RECEIVERS.size()) {
      tried.add(selector.getCurrent());
      selector.selectNext("", false);
    }
    assertThat(tried).containsExactlyInAnyOrderElementsOf(RECEIVERS);
  }
}
