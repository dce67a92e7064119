package io.tallystream.runtime.process;

import io.tallystream.runtime.MachineCpuTime;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads Linux's {@code /proc/stat}. The JDK's CPU load is no substitute: it omits steal time. */
final class ProcStat {
  private static final Path FILE = Path.of("/proc/stat");
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;

  /** Later columns repeat the time of guests, which the user time includes. */
  private static final int COLUMN_COUNT = 8;

  private ProcStat() {}

  static MachineCpuTime readCpuTime() {
    try (BufferedReader reader = Files.newBufferedReader(FILE)) {
      return reader.lines().findFirst().map(ProcStat::parseCpuLine).orElse(MachineCpuTime.UNKNOWN);
    } catch (IOException unavailable) {
      return MachineCpuTime.UNKNOWN;
    }
  }

  static MachineCpuTime parseCpuLine(String line) {
    long[] ticks =
        Arrays.stream(line.split(" +"))
            .skip(1)
            .limit(COLUMN_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    long totalTicks = Arrays.stream(ticks).sum();
    return new MachineCpuTime(totalTicks - ticks[IDLE_INDEX] - ticks[IO_WAIT_INDEX], totalTicks);
  }
}
