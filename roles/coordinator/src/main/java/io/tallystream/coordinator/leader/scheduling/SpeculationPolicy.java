package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.Timeouts;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts a second attempt for partitions that hold up a late batch. If many workers are late, the
 * cause is load, which more attempts would raise.
 */
public record SpeculationPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  private static final int WORKERS_PER_STRAGGLER = 8;

  /** A worker scans a replayed record in about 25 ns. */
  private static final long REPLAY_RECORDS_PER_MILLI = 40_000;

  @Override
  public List<Command> planCommands() {
    if (!state.attempts.isPlacementEnabled()
        || !state.publication.hasFencedAll()
        || !state.isNextBatchLate(nowMillis)
        || state.publication.getWaitMillis(nowMillis) < estimateReplayMillis()
        || !state.budget.allows(Work.SPECULATION, nowMillis)
        || !state.isLedgerCaughtUp(nowMillis)) {
      return List.of();
    }
    List<Attempt> stragglers = listStragglers();
    if (stragglers.stream().map(attempt -> attempt.worker).distinct().count()
        > Math.max(1, state.workers.getWorkers().size() / WORKERS_PER_STRAGGLER)) {
      return List.of();
    }
    List<Command> commands = new ArrayList<>();
    AttemptPlacer placer = new AttemptPlacer(state, metadata, nowMillis);
    for (Attempt straggler : stragglers) {
      if (straggler.isEstablished()) {
        placer
            .placeAttempt(
                straggler.partition,
                worker -> worker.isEligible() && placer.acceptsOptionalAttempt(worker),
                StartReason.SPECULATION)
            .ifPresent(commands::add);
      }
    }
    return commands;
  }

  /** Returns how long the replay for a second attempt would delay every worker. */
  private long estimateReplayMillis() {
    long recordCount = state.countReplayedRecords(metadata);
    int workerCount = Math.max(1, state.workers.getWorkers().size());
    return Math.min(
        Timeouts.MAX_PAUSE_MILLIS, recordCount / workerCount / REPLAY_RECORDS_PER_MILLI);
  }

  private List<Attempt> listStragglers() {
    List<Attempt> stragglers = new ArrayList<>();
    for (int partition = 0; partition < state.cluster.partitionCount(); partition++) {
      List<Attempt> attempts = state.attempts.getAttempts(partition);
      if (state.shards.getCommittedBatch(partition) <= state.publication.getPublishedBatch()
          && attempts.size() == 1) {
        stragglers.add(attempts.get(0));
      }
    }
    return stragglers;
  }
}
