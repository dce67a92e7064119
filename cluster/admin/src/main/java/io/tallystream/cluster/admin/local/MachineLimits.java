package io.tallystream.cluster.admin.local;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tallystream.runtime.process.Cgroup;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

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
                Cgroup.readLimit(Path.of("/proc/sys/kernel/pid_max"), 0),
                Cgroup.readLimit(Path.of("/proc/sys/kernel/threads-max"), 0)));
    return limits.applyCgroups(Cgroup.listGroups());
  }

  /**
   * Lowers the limits to those of this process's version 2 cgroup and its ancestors, which some JDK
   * builds do not detect on a kernel without the version 1 controllers.
   */
  MachineLimits applyCgroups(List<Cgroup> groups) {
    double cores = coreCount;
    long memory = memoryBytes;
    long threads = threadLimit;
    for (Cgroup group : groups) {
      memory = Math.min(memory, group.readMemoryLimitBytes());
      threads = Math.min(threads, group.readThreadLimit());
      cores = Math.min(cores, group.readCoreQuota().orElse(cores));
    }
    return new MachineLimits((int) Math.ceil(cores), memory, descriptorLimit, threads);
  }
}
