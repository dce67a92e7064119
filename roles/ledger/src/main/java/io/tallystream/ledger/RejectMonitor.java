package io.tallystream.ledger;

import io.tallystream.ledger.audit.AuditTrail;
import io.tallystream.ledger.audit.RejectReport;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/** Keeps the count of a shard's open rejects current, and reports it. Runs on the main loop. */
final class RejectMonitor {
  private final AuditTrail trail;
  private final StorageTasks.Lane auditTasks;
  private final Metrics.Metric openCount;
  private final Metrics.Metric openBytes;
  private @Nullable RejectReport report;
  private boolean counting;

  RejectMonitor(AuditTrail trail, StorageTasks.Lane auditTasks, Metrics metrics) {
    this.trail = trail;
    this.auditTasks = auditTasks;
    openCount =
        metrics.getMetric("ledger_open_rejects", "Rejects that are not corrected or dismissed.");
    openBytes =
        metrics.getMetric(
            "ledger_open_reject_bytes", "The used part of the budget ledger_reject_bytes.");
  }

  /** Call it regularly. */
  void countRejects() {
    if (counting) {
      return;
    }
    counting = true;
    auditTasks.submitTask(
        trail::countRejects,
        step -> {
          counting = false;
          step.report().ifPresent(this::updateReport);
          if (step.moreDue()) {
            countRejects();
          }
        });
  }

  void addToStatus(ShardStatus.Builder status) {
    if (report != null) {
      status
          .setRefusedSites(report.refusedSites())
          .setOpenRejectCount(report.openCount())
          .addAllAlarms(report.alarms());
    }
  }

  private void updateReport(RejectReport newReport) {
    clearReport();
    report = newReport;
    openCount.add(newReport.openCount());
    openBytes.add(newReport.openBytes());
  }

  /** Takes this shard out of the node's gauges, which are sums over the shards that it holds. */
  void clearReport() {
    if (report != null) {
      openCount.add(-report.openCount());
      openBytes.add(-report.openBytes());
    }
    report = null;
  }
}
