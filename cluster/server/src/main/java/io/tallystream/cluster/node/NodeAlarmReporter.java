package io.tallystream.cluster.node;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.coordinator.leader.planning.EventSpaceGuard;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Checks a condition of this node periodically, and reports its alarms to the leader. */
final class NodeAlarmReporter {
  private static final AlarmType DISK_LOW =
      new AlarmType(
          "disk_space_low",
          "Free or add disk space. The node deletes its oldest row history and manifests, but no totals or open rejects.");
  private static final AlarmType AUDIT_HEAP_LOW =
      new AlarmType(
          "audit_heap_low",
          "Raise -Xmx in the node's jvm_options, or lower ledger_audit_bytes, and restart it.");
  private static final AlarmType AUDIT_DISK_LOW =
      new AlarmType(
          "audit_disk_low",
          "Free a quarter of the node's disk. Otherwise enlarge it or lower ledger_audit_bytes, and restart the node.");
  private static final AlarmType EVENTS_UNDELIVERED =
      new AlarmType(
          "events_undelivered",
          "Find the oldest cursor with 'tally deliver --list'. Start that delivery again, or end it with 'tally deliver --remove NAME'.");

  private static final long LOW_DISK_BYTES = 1L << 30;

  /** Events may not take these bytes, or the last third of a smaller disk. */
  private static final long EVENT_RESERVE_BYTES = 4L << 30;

  private static final long INTERVAL_MILLIS = 5_000;

  private NodeAlarmReporter() {}

  /** Runs {@code check} off the main event loop, on which this must be called. */
  static void startChecks(NodeContext context, Callable<List<Alarm>> check) {
    NodeEnvironment environment = context.environment();
    Runnable scheduleNext =
        () ->
            environment.getEventLoop().schedule(INTERVAL_MILLIS, () -> startChecks(context, check));
    environment
        .getComputeExecutor()
        .submitTask(
            check,
            alarms -> {
              alarms.forEach(alarm -> sendAlarm(context, alarm));
              scheduleNext.run();
            },
            failure -> scheduleNext.run());
  }

  static List<Alarm> listDiskAlarms(String nodeName, long usableBytes) {
    return usableBytes >= LOW_DISK_BYTES
        ? List.of()
        : List.of(
            DISK_LOW.createAlarm(
                nodeName,
                "The disk of %s has %d MiB free; the node cannot work once it is full."
                    .formatted(nodeName, usableBytes >> 20)));
  }

  static List<Alarm> listAuditAlarms(String nodeName, Metrics metrics) {
    long batchLimit = AuditStore.getHeapBatchLimit(metrics).value().get();
    List<Alarm> alarms = new ArrayList<>();
    if (batchLimit > 0) {
      alarms.add(
          AUDIT_HEAP_LOW.createAlarm(
              nodeName,
              "%s deletes manifests before ledger_audit_bytes is reached, because its heap can index only %d batches."
                  .formatted(nodeName, batchLimit)));
    }
    if (AuditStore.getDiskLimitedStoreCount(metrics).value().get() > 0) {
      alarms.add(
          AUDIT_DISK_LOW.createAlarm(
              nodeName,
              "%s deletes manifests before ledger_audit_bytes is reached, because its disk is four fifths full."
                  .formatted(nodeName)));
    }
    if (AuditStore.getHeldStoreCount(metrics).value().get() > 0) {
      alarms.add(
          EVENTS_UNDELIVERED.createAlarm(
              nodeName,
              "The audit trail on %s grows beyond its retention, because a consumer has not read its oldest events."
                  .formatted(nodeName)));
    }
    return alarms;
  }

  static List<Alarm> listEventSpaceAlarms(
      String nodeName, Metrics metrics, long usableBytes, long capacityBytes) {
    return AuditStore.getHeldStoreCount(metrics).value().get() == 0
            || usableBytes >= Math.min(EVENT_RESERVE_BYTES, capacityBytes / 3)
        ? List.of()
        : List.of(
            EventSpaceGuard.EVENTS_FILL_DISK.createAlarm(
                nodeName,
                "Undelivered events fill the disk of %s, which has %d MiB free, so acknowledged input waits on the workers."
                    .formatted(nodeName, usableBytes >> 20)));
  }

  private static void sendAlarm(NodeContext context, Alarm alarm) {
    for (NodeSpec coordinator : context.config().spec().getNodes(Role.COORDINATOR)) {
      context
          .messenger()
          .sendMessage(coordinator.name(), Envelope.newBuilder().setNodeAlarm(alarm));
    }
  }
}
