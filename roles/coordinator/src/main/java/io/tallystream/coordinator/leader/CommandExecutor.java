package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.leader.commit.Publisher;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.scheduling.MapLauncher;
import io.tallystream.coordinator.leader.scheduling.MemoryGuard;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.BalancingProgress.Move;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.ClearAlarm;
import io.tallystream.coordinator.leader.state.Command.CopyBlocks;
import io.tallystream.coordinator.leader.state.Command.CopyCheckpoint;
import io.tallystream.coordinator.leader.state.Command.CopyRetainedBlocks;
import io.tallystream.coordinator.leader.state.Command.DiscardCommits;
import io.tallystream.coordinator.leader.state.Command.EnablePlacement;
import io.tallystream.coordinator.leader.state.Command.EndMove;
import io.tallystream.coordinator.leader.state.Command.FinishRepairRound;
import io.tallystream.coordinator.leader.state.Command.LaunchMaps;
import io.tallystream.coordinator.leader.state.Command.LogIntent;
import io.tallystream.coordinator.leader.state.Command.PublishBatch;
import io.tallystream.coordinator.leader.state.Command.RaiseAlarm;
import io.tallystream.coordinator.leader.state.Command.RedirectAttempt;
import io.tallystream.coordinator.leader.state.Command.ReleaseBatches;
import io.tallystream.coordinator.leader.state.Command.ReplaceShortages;
import io.tallystream.coordinator.leader.state.Command.RestartPublicationWait;
import io.tallystream.coordinator.leader.state.Command.SetCheckpointCredit;
import io.tallystream.coordinator.leader.state.Command.SetLoadShare;
import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Command.StartMove;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.leader.state.Command.StopAttempt;
import io.tallystream.coordinator.leader.state.Command.StopReason;
import io.tallystream.coordinator.leader.state.Command.TakeCheckpoint;
import io.tallystream.coordinator.leader.state.Command.TransferSites;
import io.tallystream.coordinator.leader.state.JobAlarms;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.protocol.proto.BlockCopyCommand;
import io.tallystream.protocol.proto.CheckpointCommand;
import io.tallystream.protocol.proto.CheckpointCopyCommand;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Release;
import io.tallystream.protocol.proto.SiteTransfer;

/** Runs policies, and carries out their commands: it changes the state and sends the messages. */
final class CommandExecutor {
  private final LeaderContext context;
  private final ClusterState state;
  private final MapLauncher mapLauncher;
  private final Publisher publisher;
  private final MemoryGuard memory;
  private final Runnable onIntentLogged;
  private boolean loggingRelease;

  CommandExecutor(
      LeaderContext context,
      ClusterState state,
      MapLauncher mapLauncher,
      Publisher publisher,
      MemoryGuard memory,
      Runnable onIntentLogged) {
    this.context = context;
    this.state = state;
    this.mapLauncher = mapLauncher;
    this.publisher = publisher;
    this.memory = memory;
    this.onIntentLogged = onIntentLogged;
  }

  /** Executes what the policy decides from the current state. */
  void applyPolicy(Policy.Factory factory) {
    factory
        .createPolicy(state, context.metadata, context.getMonotonicMillis())
        .planCommands()
        .forEach(this::executeCommand);
  }

  void executeCommand(Command command) {
    long nowMillis = context.getMonotonicMillis();
    if (command instanceof EnablePlacement) {
      state.attempts.enablePlacement();
    } else if (command instanceof StartAttempt start) {
      state.attempts.startAttempt(start);
      recordStart(start.reason(), nowMillis);
    } else if (command instanceof StopAttempt stop) {
      state.attempts.removeAttempt(stop.attempt());
      recordStop(stop.reason());
    } else if (command instanceof RedirectAttempt redirect) {
      state.attempts.redirectAttempt(redirect.attempt(), redirect.spec());
    } else if (command instanceof LaunchMaps launch) {
      mapLauncher.launchMaps(launch);
    } else if (command instanceof TakeCheckpoint checkpoint) {
      requestCheckpoint(checkpoint, nowMillis);
    } else if (command instanceof SetCheckpointCredit credit) {
      state.checkpointProgress.setCredit(credit.credit(), state.publication.getPublishedBatch());
    } else if (command instanceof ReleaseBatches release) {
      logRelease(release.release(), nowMillis);
    } else if (command instanceof CopyBlocks copy) {
      requestBlockCopy(copy);
    } else if (command instanceof CopyRetainedBlocks copy) {
      // The releases of the same poll can use up the reported capacity, in every round of a drain.
      boolean evictsOlderBlocks =
          copy.source().isDraining()
              || !copy.target().getReport().getStorage().getHasRetentionCapacity();
      context
          .outbox
          .getStorageCommands(copy.target().name)
          .addRetainedBlockCopies(
              BlockCopyCommand.newBuilder()
                  .setBlocks(copy.blocks())
                  .setSource(copy.source().name)
                  .setEvictsOlderBlocks(evictsOlderBlocks));
    } else if (command instanceof CopyCheckpoint copy) {
      requestCheckpointCopy(copy);
    } else if (command instanceof FinishRepairRound round) {
      state.repair.finishRound(round, nowMillis);
    } else if (command instanceof StartMove move) {
      state.balancing.startMove(
          move.partition(),
          new Move(move.target(), state.publication.getPublishedBatch(), nowMillis));
    } else if (command instanceof EndMove move) {
      state.balancing.endMove(move.partition());
    } else if (command instanceof SetLoadShare share) {
      setLoadShare(share);
    } else if (command instanceof TransferSites transfer) {
      requestSiteTransfer(transfer);
    } else if (command instanceof LogIntent intent) {
      publisher.logIntent(intent.batch(), onIntentLogged);
    } else if (command instanceof PublishBatch publish) {
      publisher.sendPublish(publish.shard(), publish.batch(), publish.totals());
    } else if (command instanceof DiscardCommits discard) {
      publisher.discardCommits(discard.shard(), discard.rebuild());
    } else if (command instanceof RestartPublicationWait) {
      state.publication.restartWait(nowMillis);
    } else if (command instanceof ReplaceShortages replace) {
      memory.replaceShortages(replace.shortages());
    } else if (command instanceof RaiseAlarm alarm) {
      context.alarms.raiseAlarm(alarm.alarm());
      if (alarm.alarm().getCode().equals(JobAlarms.CONTROL_TOTALS.code())) {
        state.publication.recordJobFailure(state.publication.getPublishedBatch() + 1);
      }
    } else if (command instanceof ClearAlarm alarm) {
      context.alarms.clearAlarm(alarm.type(), alarm.subject());
    } else {
      throw new IllegalArgumentException("Unknown command=" + command);
    }
  }

  private void recordStart(StartReason reason, long nowMillis) {
    switch (reason) {
      case RECOVERY -> {
        state.budget.recordRecovery(nowMillis);
        countEvent(
            "partition_recoveries_total", "Partitions rebuilt from a checkpoint and lineage.");
      }
      case SPECULATION -> {
        state.budget.recordSpeculation(nowMillis);
        state.timings.recordSpeculativeAttempt(state.publication.getPublishedBatch() + 1);
        countEvent(
            "speculative_attempts_total",
            "Attempts started beside a late attempt on a live worker.");
      }
      case MOVE ->
          countEvent("partition_moves_total", "Partitions moved to balance or drain workers.");
      case ASSIGNMENT, EVACUATION, ISOLATED_RUN -> {}
    }
  }

  private void recordStop(StopReason reason) {
    switch (reason) {
      case COMMITS_LOST ->
          countEvent(
              "attempts_redriven_total",
              "Attempts restarted because the ledger lost their commits.");
      case RECOVERY_CANCELED ->
          countEvent(
              "partition_recoveries_canceled_total", "Replays stopped by a worker's return.");
      case EVACUATION ->
          countEvent("attempts_evacuated_total", "Attempts taken from a degraded worker.");
      case OBSOLETE, SURPLUS -> {}
    }
  }

  private void requestCheckpoint(TakeCheckpoint command, long nowMillis) {
    Attempt attempt = command.attempt();
    context
        .outbox
        .getPoll(attempt.worker.name)
        .addCheckpointCommands(
            CheckpointCommand.newBuilder()
                .setPartition(attempt.partition)
                .addAllLedgerNodes(
                    state
                        .shards
                        .getReplicaSets()
                        .get(state.shards.getShard(attempt.partition).index)
                        .listAnsweringViews()
                        .stream()
                        .filter(view -> view.getStatus().getStoresState())
                        .map(view -> view.name)
                        .toList())
                .addAllReplicas(command.replicas().stream().map(replica -> replica.name).toList()));
    state.checkpointProgress.recordRequest(attempt.partition, nowMillis);
  }

  private void logRelease(Release release, long nowMillis) {
    if (!loggingRelease) {
      loggingRelease = true;
      state.checkpointProgress.recordProposal(nowMillis);
      countEvent("releases_total", "Releases that this node proposed.");
      context.appendEntry(
          MetadataEntry.newBuilder().setRelease(release), () -> loggingRelease = false);
    }
  }

  private void requestBlockCopy(CopyBlocks copy) {
    context
        .outbox
        .getStorageCommands(copy.target().name)
        .addBlockCopies(
            BlockCopyCommand.newBuilder()
                .setBlocks(copy.blocks())
                .setSource(copy.source().name)
                .setSpare(copy.spare()));
    countEvent("block_copy_orders_total", "Commands to copy blocks that lack a copy.");
  }

  private void requestCheckpointCopy(CopyCheckpoint copy) {
    context
        .outbox
        .getStorageCommands(copy.target().name)
        .addCheckpointCopies(
            CheckpointCopyCommand.newBuilder()
                .setCheckpoint(copy.source().checkpoint())
                .setSource(copy.source().replica().name)
                .setSpare(copy.spare()));
    countEvent("checkpoint_copy_orders_total", "Commands to copy a checkpoint to another worker.");
  }

  private void setLoadShare(SetLoadShare share) {
    share.worker().setLoadSharePercent(share.percent());
    context.outbox.getPoll(share.worker().name).setLoadSharePercent(share.percent());
    countEvent("load_share_changes_total", "Changes of a worker's share of the load.");
  }

  private void requestSiteTransfer(TransferSites transfer) {
    context
        .outbox
        .getPoll(transfer.source().name)
        .setSiteTransfer(
            SiteTransfer.newBuilder()
                .setReceiver(transfer.target().node.getSiteEndpoint().toString())
                .setRecordsPerSecond(transfer.recordsPerSecond()));
  }

  private void countEvent(String metricName, String help) {
    context.getMetric(metricName, help).increment();
  }
}
