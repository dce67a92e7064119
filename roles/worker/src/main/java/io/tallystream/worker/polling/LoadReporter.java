package io.tallystream.worker.polling;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.MachineCpuTime;
import io.tallystream.worker.context.WorkerContext;

/**
 * Reports the load and the clock of this worker's machine, and keeps its load share for the next
 * leader.
 */
final class LoadReporter {
  private final WorkerContext context;

  /** Workers on one machine would all report the same. */
  private final boolean enabled;

  private MachineCpuTime cpuTime = MachineCpuTime.UNKNOWN;
  private long nextSampleMillis = Long.MIN_VALUE;
  private int sharePercent;

  LoadReporter(WorkerContext context) {
    this.context = context;
    enabled = context.hostWorkerCount() < context.cluster().getNodes(Role.WORKER).size();
  }

  void handlePoll(WorkerPoll poll) {
    if (poll.getLoadSharePercent() > 0) {
      sharePercent = poll.getLoadSharePercent();
      context
          .getMetric(
              "load_share_percent", "This worker's intended load, relative to an even share.")
          .set(sharePercent);
    }
  }

  void addToReport(WorkerReport.Builder report) {
    if (enabled && context.getMonotonicMillis() >= nextSampleMillis) {
      nextSampleMillis = context.getMonotonicMillis() + Timeouts.REPORT_MILLIS;
      cpuTime = context.environment().readMachineCpuTime();
    }
    report
        .setWallClockMillis(context.environment().getWallClockMillis())
        .setBusyCpuTicks(cpuTime.busyTicks())
        .setTotalCpuTicks(cpuTime.totalTicks())
        .setLoadSharePercent(sharePercent);
  }
}
