package io.tallystream.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.MachineCpuTime;
import java.math.BigInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProcStatTest {
  @Test
  void countsOnlyTheCpusOfTheAffinityMask() {
    Stream<String> lines =
        Stream.of(
            "cpu  16 0 0 14 0 0 0 0",
            "cpu0 9 0 0 1 0 0 0 0",
            "cpu1 0 0 0 10 0 0 0 0",
            "cpu2 7 0 0 3 0 0 0 0",
            "intr 5");
    assertThat(ProcStat.sumCpuLines(lines, BigInteger.valueOf(0b101)))
        .isEqualTo(new MachineCpuTime(16, 20));
  }

  @Test
  void countsStealAsBusyAndIoWaitAsIdle() {
    assertThat(ProcStat.parseCpuLine("cpu  1 2 4 8 16 32 64 128 256 512"))
        .isEqualTo(new MachineCpuTime(231, 255));
  }
}
