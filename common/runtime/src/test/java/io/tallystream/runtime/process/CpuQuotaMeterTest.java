package io.tallystream.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.MachineCpuTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaMeterTest {
  @TempDir Path directory;

  @Test
  void reportsTheBusierOfTheHostAndTheQuota() throws IOException {
    Files.writeString(directory.resolve("cpu.max"), "50000 100000\n");
    CpuQuotaMeter meter = new CpuQuotaMeter(List.of(new Cgroup(directory)));

    assertThat(readBusyTicks(meter, 1, 7, 10)).isEqualTo(10);
    assertThat(readBusyTicks(meter, 2, 450_007, 20)).as("90% of the quota").isEqualTo(910);
    assertThat(readBusyTicks(meter, 3, 500_007, 620)).as("60% of the host").isEqualTo(1_510);

    Files.writeString(directory.resolve("cpu.max"), "max 100000\n");
    assertThat(readBusyTicks(meter, 4, 9_000_000, 630)).as("no quota").isEqualTo(1_520);
  }

  /** The host counts 1,000 ticks a second. */
  private long readBusyTicks(CpuQuotaMeter meter, long second, long usageMicros, long hostBusyTicks)
      throws IOException {
    Files.writeString(
        directory.resolve("cpu.stat"), "usage_usec " + usageMicros + "\nuser_usec 1\n");
    return meter
        .applyQuotas(new MachineCpuTime(hostBusyTicks, 1_000 * second), 1_000_000 * second)
        .busyTicks();
  }
}
