package io.tallystream.coordinator.service;

import io.tallystream.protocol.proto.Envelope;

/** Passes the reports of workers and ledger nodes to the leader. */
public final class ReportService {
  private ReportService() {}

  /** On a follower, the reports of a silent coordinator go to {@code watchdog}. */
  public static void start(ServiceContext context, LeaderWatchdog watchdog) {
    context.setLeaderHandler(
        Envelope.BodyCase.WORKER_REPORT,
        (leader, sender, envelope) -> leader.handleReport(sender, envelope.getWorkerReport()));
    context.setLeaderHandler(
        Envelope.BodyCase.SHARD_STATUS,
        (leader, sender, envelope) -> leader.handleShardStatus(sender, envelope.getShardStatus()));
    context.setLeaderHandler(
        Envelope.BodyCase.RESEND_REPORT,
        (leader, sender, envelope) ->
            leader.handleResendReport(sender, envelope.getResendReport()));
    context.setLeaderHandler(
        Envelope.BodyCase.NODE_ALARM,
        (leader, sender, envelope) -> leader.raiseAlarm(envelope.getNodeAlarm()));
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.SILENT_COORDINATOR,
            (sender, envelope) ->
                context
                    .findLeader()
                    .ifPresentOrElse(
                        leader ->
                            leader.handleSilentCoordinator(
                                sender, envelope.getSilentCoordinator().getName()),
                        () -> watchdog.handleReport(sender, envelope.getSilentCoordinator())));
    context
        .messenger()
        .addDisconnectListener(
            peer -> context.findLeader().ifPresent(leader -> leader.handleDisconnect(peer)));
  }
}
