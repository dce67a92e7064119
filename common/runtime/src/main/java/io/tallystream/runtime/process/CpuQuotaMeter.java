package io.tallystream.runtime.process;

import io.tallystream.runtime.MachineCpuTime;
import java.util.List;

/**
 * Counts a machine as busy as the most used CPU quota of this process's cgroups, so that a
 * throttled container does not look idle on an idle host.
 */
final class CpuQuotaMeter {
  private final List<Cgroup> groups;
  private final long[] usageMicros;
  private MachineCpuTime hostTime = MachineCpuTime.UNKNOWN;
  private long sampleMicros;
  private long addedBusyTicks;

  CpuQuotaMeter(List<Cgroup> groups) {
    this.groups = groups;
    usageMicros = new long[groups.size()];
  }

  /** Returns {@code newHostTime}, with the busy time that the quotas have added so far. */
  MachineCpuTime applyQuotas(MachineCpuTime newHostTime, long nowMicros) {
    double usedShare = 0;
    for (int index = 0; index < groups.size(); index++) {
      double coreQuota = groups.get(index).readCoreQuota().orElse(0);
      long previousMicros = usageMicros[index];
      usageMicros[index] = coreQuota > 0 ? groups.get(index).readUsageMicros() : 0;
      if (previousMicros > 0 && coreQuota > 0 && nowMicros > sampleMicros) {
        double availableMicros = coreQuota * (double) (nowMicros - sampleMicros);
        usedShare =
            Math.max(usedShare, (double) (usageMicros[index] - previousMicros) / availableMicros);
      }
    }
    long elapsedTicks = newHostTime.totalTicks() - hostTime.totalTicks();
    long hostBusyTicks = newHostTime.busyTicks() - hostTime.busyTicks();
    if (usedShare > 0) {
      addedBusyTicks +=
          Math.max(0, Math.round(Math.min(1, usedShare) * (double) elapsedTicks) - hostBusyTicks);
    }
    hostTime = newHostTime;
    sampleMicros = nowMicros;
    return new MachineCpuTime(newHostTime.busyTicks() + addedBusyTicks, newHostTime.totalTicks());
  }
}
