package io.tallystream.coordinator.leader.history;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether enough nodes have been compared with the log to rule out a partial restore. Until
 * then, started shards answer no reads, and started workers accept no input.
 */
final class StartVerifier {
  private static final AlarmType HISTORY_UNVERIFIED =
      new AlarmType(
          "history_unverified",
          "Start these nodes. Start one whose disk is lost on an empty data directory, or remove such a worker with `tally cluster remove-worker`.");
  private static final int MAX_LISTED_NODE_COUNT = 10;

  private final LeaderContext context;
  private final ClusterState state;
  private final long startMillis;
  private final Set<String> agreeingWorkers = new HashSet<>();

  /**
   * Whether a worker agrees that has run, and so was not restored, since an earlier verification.
   */
  private boolean hasVerifiedWorker;

  StartVerifier(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    startMillis = context.getMonotonicMillis();
  }

  void recordAgreement(WorkerView worker, WorkerReport report) {
    agreeingWorkers.add(worker.name);
    hasVerifiedWorker |= report.getHistoryVerified();
  }

  /** Returns whether both the workers and the ledger have been compared. */
  boolean isVerified() {
    return hasVerifiedWorker || state.publication.hasFencedAll();
  }

  /** Returns whether the workers have been compared, apart from those of one failure domain. */
  boolean hasComparedWorkers() {
    return isVerified()
        || (!agreeingWorkers.isEmpty() && WorkerRegistry.countDomains(listAwaitedWorkers()) <= 1);
  }

  void updateAlarm(boolean forked) {
    if (forked
        || isVerified()
        || context.getMonotonicMillis() - startMillis < Timeouts.LOSS_MILLIS) {
      context.alarms.clearAlarm(HISTORY_UNVERIFIED, "");
      return;
    }
    Stream<String> awaitedNames =
        hasComparedWorkers()
            ? state.shards.getShards().stream()
                .filter(shard -> !shard.isFenced())
                .map(shard -> shard.name)
            : listAwaitedWorkers().stream().map(worker -> worker.name);
    context.alarms.raiseAlarm(
        HISTORY_UNVERIFIED,
        "",
        "Started nodes refuse input and reads until the metadata log has been compared with %s."
            .formatted(
                awaitedNames
                    .distinct()
                    .limit(MAX_LISTED_NODE_COUNT)
                    .collect(Collectors.joining(", "))));
  }

  private List<WorkerView> listAwaitedWorkers() {
    return state.workers.getWorkers().stream()
        .filter(worker -> !worker.isDraining() && !agreeingWorkers.contains(worker.name))
        .toList();
  }
}
