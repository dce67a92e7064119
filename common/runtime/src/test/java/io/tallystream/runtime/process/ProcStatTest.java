package io.tallystream.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.MachineCpuTime;
import org.junit.jupiter.api.Test;

class ProcStatTest {
  @Test
  void countsStealAsBusyAndIoWaitAsIdle() {
    assertThat(ProcStat.parseCpuLine("cpu  1 2 4 8 16 32 64 128 256 512"))
        .isEqualTo(new MachineCpuTime(231, 255));
  }
}
