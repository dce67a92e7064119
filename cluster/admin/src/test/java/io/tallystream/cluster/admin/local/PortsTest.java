package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
  /** Without reservations, two of these ranges would almost certainly overlap. */
  @Test
  void neverReturnsAPortTwiceAlthoughNobodyListens() {
    int portCount = 50;
    int[] ports =
        IntStream.range(0, 60)
            .map(index -> Ports.findFreeRange(portCount))
            .flatMap(basePort -> IntStream.range(basePort, basePort + portCount))
            .toArray();

    assertThat(ports).doesNotHaveDuplicates();
  }
}
