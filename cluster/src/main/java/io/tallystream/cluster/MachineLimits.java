package io.tallystream.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The resources of this machine or container. An unknown limit is {@link Long#MAX_VALUE}.
 *
 * @param descriptorLimit the open files that one process may have
 * @param threadLimit the threads that all processes together may have
 */
record MachineLimits(int coreCount, long memoryBytes, long descriptorLimit, long threadLimit) {
  static MachineLimits readLimits() {
    UnixOperatingSystemMXBean system =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return new MachineLimits(
        system.getAvailableProcessors(),
        system.getTotalMemorySize(),
        system.getMaxFileDescriptorCount(),
        Stream.of(
                "/proc/sys/kernel/pid_max",
                "/proc/sys/kernel/threads-max",
                "/sys/fs/cgroup/pids.max")
            .mapToLong(MachineLimits::readLimit)
            .min()
            .orElseThrow());
  }

  private static long readLimit(String file) {
    try {
      return Long.parseLong(Files.readAllLines(Path.of(file)).get(0).strip());
    } catch (IOException | NumberFormatException absentOrUnlimited) {
      return Long.MAX_VALUE;
    }
  }
}
