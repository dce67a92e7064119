package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Optional;

/** The leader's entry point for the reports and requests that detect or resolve a fork. */
public final class TimelineController {
  private final ClusterSpec cluster;
  private final ClusterState state;
  private final ForkDetector forks;
  private final ForkResolver resolver;

  public TimelineController(
      ClusterSpec cluster, ClusterState state, ForkDetector forks, ForkResolver resolver) {
    this.cluster = cluster;
    this.state = state;
    this.forks = forks;
    this.resolver = resolver;
  }

  /** Returns the timeline, once it has been compared with the ledger or is known to have forked. */
  public Optional<TimelineStatus> findTimelineStatus() {
    return state.publication.hasFencedAll() || forks.isForked()
        ? Optional.of(resolver.getStatus())
        : Optional.empty();
  }

  public boolean isForked() {
    return forks.isForked();
  }

  public boolean endHold(boolean keepsWindowsOpen) {
    return resolver.endHold(keepsWindowsOpen);
  }

  public boolean hasVerifiedTimeline() {
    return forks.isVerifiedByWorkers();
  }

  public void resolveFork(int historyNumber) {
    resolver.resolveFork(historyNumber);
  }

  public void handleCommittedMark(String coordinatorName, TimelineMark mark) {
    forks.checkCommittedMark(coordinatorName, mark);
  }

  public void handleTimelineReport(String sender, WorkerReport report) {
    WorkerView worker = state.workers.findWorker(sender);
    if (worker != null) {
      forks.checkIgnoredPoll(worker, report);
    } else if (cluster
        .findNode(sender)
        .filter(node -> node.role() == Role.COORDINATOR)
        .isPresent()) {
      forks.checkCoordinator(sender, report.getTimelineMark());
    }
  }
}
