package io.tallystream.runtime;

/**
 * The CPU time of all of a machine's cores since it booted, in an arbitrary unit.
 *
 * @param busyTicks the time that was not available: that of any process, the kernel or the
 *     hypervisor
 */
public record MachineCpuTime(long busyTicks, long totalTicks) {
  public static final MachineCpuTime UNKNOWN = new MachineCpuTime(0, 0);
}
