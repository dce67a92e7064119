package io.tallystream.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    MachineLimits limits =
        new MachineLimits(
            system.getAvailableProcessors(),
            system.getTotalMemorySize(),
            system.getMaxFileDescriptorCount(),
            Math.min(
                readLimit(Path.of("/proc/sys/kernel/pid_max"), 0),
                readLimit(Path.of("/proc/sys/kernel/threads-max"), 0)));
    return limits.applyCgroup(Path.of("/sys/fs/cgroup"), Path.of("/proc/self/cgroup"));
  }

  /**
   * Lowers the limits to those of this process's version 2 cgroup and its ancestors, which some JDK
   * builds do not detect on a kernel without the version 1 controllers.
   */
  MachineLimits applyCgroup(Path root, Path membershipFile) {
    String group =
        readLines(membershipFile).stream()
            .filter(line -> line.startsWith("0::/"))
            .map(line -> line.substring("0::/".length()))
            .filter(path -> !path.startsWith(".."))
            .findFirst()
            .orElse("");
    long cores = coreCount;
    long memory = memoryBytes;
    long threads = threadLimit;
    for (Path directory = root.resolve(group);
        directory != null && directory.startsWith(root);
        directory = directory.getParent()) {
      memory = Math.min(memory, readLimit(directory.resolve("memory.max"), 0));
      threads = Math.min(threads, readLimit(directory.resolve("pids.max"), 0));
      long quotaMicros = readLimit(directory.resolve("cpu.max"), 0);
      if (quotaMicros != Long.MAX_VALUE) {
        cores = Math.min(cores, (quotaMicros - 1) / readLimit(directory.resolve("cpu.max"), 1) + 1);
      }
    }
    return new MachineLimits((int) cores, memory, descriptorLimit, threads);
  }

  private static long readLimit(Path file, int fieldIndex) {
    return readLines(file).stream()
        .limit(1)
        .flatMap(line -> Stream.of(line.strip().split(" ", -1)).skip(fieldIndex).limit(1))
        .filter(field -> field.matches("\\d{1,18}"))
        .mapToLong(Long::parseLong)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException absent) {
      return List.of();
    }
  }
}
