package io.tallystream.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExitStatusTest {
  @Test
  void distinguishesAnExhaustedHeap() {
    assertThat(
            ProcessEnvironment.selectExitStatus(new IllegalStateException(new OutOfMemoryError())))
        .isEqualTo(3);
    assertThat(ProcessEnvironment.selectExitStatus(new IllegalStateException())).isEqualTo(70);
  }
}
