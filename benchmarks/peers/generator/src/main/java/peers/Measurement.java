package peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Wall time, process CPU time and GC time since construction. */
public final class Measurement {
  private final long startNanos = System.nanoTime();
  private final double startCpuSeconds = getCpuSeconds(ProcessHandle.current());
  private final double startKernelSeconds = getKernelSeconds();
  private final long startGcMs = getGcMs();

  public double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  public void printResult(String label, long recordCount) {
    double wallSeconds = getElapsedSeconds();
    double cpuSeconds = getCpuSeconds(ProcessHandle.current()) - startCpuSeconds;
    System.out.printf(
        "RESULT %s seconds=%.1f recordsPerSecond=%.0f cores=%.2f recordsPerCpuSecond=%.0f"
            + " kernelCores=%.2f gcMs=%d peakRssGiB=%.1f%n",
        label,
        wallSeconds,
        recordCount / wallSeconds,
        cpuSeconds / wallSeconds,
        recordCount / cpuSeconds,
        (getKernelSeconds() - startKernelSeconds) / wallSeconds,
        getGcMs() - startGcMs,
        getPeakRssGiB(ProcessHandle.current()));
  }

  public static void printDistribution(String label, List<Long> samples) {
    List<Long> sorted = samples.stream().sorted().toList();
    if (sorted.isEmpty()) {
      System.out.println("  " + label + " count=0");
      return;
    }
    System.out.printf(
        "  %s count=%d p50=%d p90=%d max=%d%n",
        label,
        sorted.size(),
        sorted.get(sorted.size() / 2),
        sorted.get(sorted.size() * 9 / 10),
        sorted.get(sorted.size() - 1));
  }

  public static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  public static double getPeakRssGiB(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith("VmHWM"))
          .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1048576.0)
          .sum();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Reads stime (field 15 of the process stat file), in clock ticks of 10 ms. */
  private static double getKernelSeconds() {
    try {
      return Long.parseLong(Files.readString(Path.of("/proc/self/stat")).split(" ")[14]) / 100.0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long getGcMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(collector -> collector.getCollectionTime())
        .sum();
  }
}
