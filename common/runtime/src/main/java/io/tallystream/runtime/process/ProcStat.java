package io.tallystream.runtime.process;

import io.tallystream.runtime.MachineCpuTime;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Reads Linux's {@code /proc/stat}. The JDK's CPU load is no substitute: it omits steal time. */
final class ProcStat {
  private static final Path FILE = Path.of("/proc/stat");
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;

  /** Later columns repeat the time of guests, which the user time includes. */
  private static final int COLUMN_COUNT = 8;

  private static final String AFFINITY_PREFIX = "Cpus_allowed:";
  private static final BigInteger ALL_CPUS = BigInteger.valueOf(-1);
  private static final BigInteger AFFINITY_MASK = readAffinityMask();

  private ProcStat() {}

  static MachineCpuTime readCpuTime() {
    try (BufferedReader reader = Files.newBufferedReader(FILE)) {
      return sumCpuLines(reader.lines(), AFFINITY_MASK);
    } catch (IOException unavailable) {
      return MachineCpuTime.UNKNOWN;
    }
  }

  /** Sums the CPUs of {@code affinityMask}, since the idle time of others is of no use. */
  static MachineCpuTime sumCpuLines(Stream<String> lines, BigInteger affinityMask) {
    return lines
        .skip(1)
        .takeWhile(line -> line.startsWith("cpu"))
        .filter(
            line ->
                affinityMask.testBit(Integer.parseInt(line, "cpu".length(), line.indexOf(' '), 10)))
        .map(ProcStat::parseCpuLine)
        .reduce(
            (sum, time) ->
                new MachineCpuTime(
                    sum.busyTicks() + time.busyTicks(), sum.totalTicks() + time.totalTicks()))
        .orElse(MachineCpuTime.UNKNOWN);
  }

  private static BigInteger readAffinityMask() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith(AFFINITY_PREFIX))
          .map(
              line ->
                  new BigInteger(
                      line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""), 16))
          .findFirst()
          .orElse(ALL_CPUS);
    } catch (IOException unavailable) {
      return ALL_CPUS;
    }
  }

  static MachineCpuTime parseCpuLine(String line) {
    long[] ticks =
        Arrays.stream(line.split(" "))
            .skip(1)
            .filter(column -> !column.isEmpty())
            .limit(COLUMN_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    long totalTicks = Arrays.stream(ticks).sum();
    return new MachineCpuTime(totalTicks - ticks[IDLE_INDEX] - ticks[IO_WAIT_INDEX], totalTicks);
  }
}
