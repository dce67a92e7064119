package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.ClearAlarm;
import io.tallystream.coordinator.leader.state.Command.CopyBlocks;
import io.tallystream.coordinator.leader.state.Command.CopyCheckpoint;
import io.tallystream.coordinator.leader.state.Command.DiscardCommits;
import io.tallystream.coordinator.leader.state.Command.FinishRepairRound;
import io.tallystream.coordinator.leader.state.Command.LaunchMaps;
import io.tallystream.coordinator.leader.state.Command.LogIntent;
import io.tallystream.coordinator.leader.state.Command.PublishBatch;
import io.tallystream.coordinator.leader.state.Command.RaiseAlarm;
import io.tallystream.coordinator.leader.state.Command.RedirectAttempt;
import io.tallystream.coordinator.leader.state.Command.ReleaseBatches;
import io.tallystream.coordinator.leader.state.Command.ReplaceShortages;
import io.tallystream.coordinator.leader.state.Command.SetCheckpointCredit;
import io.tallystream.coordinator.leader.state.Command.SetLoadShare;
import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Command.StartMove;
import io.tallystream.coordinator.leader.state.Command.StopAttempt;
import io.tallystream.coordinator.leader.state.Command.TakeCheckpoint;
import io.tallystream.coordinator.leader.state.Command.TransferSites;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.protocol.proto.AttemptSpec;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.DynamicTest;

/** Builds the rows of a policy's test: a change to a common cluster, and the expected commands. */
public record PolicyTable(Policy.Factory policy, Supplier<TestCluster> clusterFactory) {
  public DynamicTest createRow(
      String name, Consumer<TestCluster> change, String... expectedCommands) {
    return DynamicTest.dynamicTest(
        name,
        () -> {
          TestCluster cluster = clusterFactory.get();
          change.accept(cluster);
          assertThat(cluster.planCommands(policy).stream().map(PolicyTable::formatCommand))
              .as(name)
              .containsExactly(expectedCommands);
        });
  }

  private static String formatCommand(Command command) {
    if (command instanceof StartAttempt start) {
      AttemptSpec spec = start.spec();
      return "start p%d on %s from %s, %s: %s"
          .formatted(
              spec.getPartition(),
              start.worker().name,
              spec.hasStateSource()
                  ? spec.getStateSource().getBatch() + " on " + spec.getStateSource().getNode()
                  : String.valueOf(spec.getCheckpoint().getBatch()),
              spec.getBootstrap() ? "seeding" : "committing after " + spec.getCommitAfterBatch(),
              start.reason());
    } else if (command instanceof StopAttempt stop) {
      return "stop %s: %s".formatted(formatAttempt(stop.attempt()), stop.reason());
    } else if (command instanceof RedirectAttempt redirect) {
      return "redirect %s to view %d"
          .formatted(formatAttempt(redirect.attempt()), redirect.spec().getViewNumber());
    } else if (command instanceof LaunchMaps launch) {
      return "map batch %d on %s for %s: %s"
          .formatted(
              launch.batch(),
              launch.mappers().values().stream()
                  .map(mapper -> mapper.map(worker -> worker.name).orElse("none"))
                  .toList(),
              launch.targets().stream().map(PolicyTable::formatAttempt).toList(),
              launch.reason());
    } else if (command instanceof TakeCheckpoint checkpoint) {
      return "checkpoint %s to %s"
          .formatted(
              formatAttempt(checkpoint.attempt()),
              checkpoint.replicas().stream().map(replica -> replica.name).sorted().toList());
    } else if (command instanceof SetCheckpointCredit credit) {
      return String.format(Locale.ROOT, "credit %.2f", credit.credit());
    } else if (command instanceof ReleaseBatches release) {
      return "release " + release.release().getCheckpointBatchesList();
    } else if (command instanceof CopyBlocks copy) {
      return "copy blocks %d to %d from %s to %s"
          .formatted(
              copy.blocks().getStart(),
              copy.blocks().getEnd(),
              copy.source().name,
              copy.target().name);
    } else if (command instanceof Command.CopyRetainedBlocks copy) {
      return "retain blocks %d to %d from %s on %s"
          .formatted(
              copy.blocks().getStart(),
              copy.blocks().getEnd(),
              copy.source().name,
              copy.target().name);
    } else if (command instanceof CopyCheckpoint copy) {
      return "copy checkpoint p%d from %s to %s"
          .formatted(
              copy.source().checkpoint().getPartition(),
              copy.source().replica().name,
              copy.target().name);
    } else if (command instanceof FinishRepairRound round) {
      return round.complete() ? "complete" : "incomplete";
    } else if (command instanceof StartMove move) {
      return "move p%d to %s".formatted(move.partition(), move.target().name);
    } else if (command instanceof SetLoadShare share) {
      return "share of %s %d%%".formatted(share.worker().name, share.percent());
    } else if (command instanceof TransferSites transfer) {
      return "transfer %d/s from %s to %s"
          .formatted(transfer.recordsPerSecond(), transfer.source().name, transfer.target().name);
    } else if (command instanceof PublishBatch publish) {
      return "publish %d with %d totals".formatted(publish.batch(), publish.totals().size());
    } else if (command instanceof LogIntent intent) {
      return "intent " + intent.batch();
    } else if (command instanceof DiscardCommits discard) {
      return discard.rebuild() ? "reseed" : "discard";
    } else if (command instanceof ReplaceShortages replace) {
      return "shortages "
          + replace.shortages().stream()
              .map(
                  shortage ->
                      "'%s' %s"
                          .formatted(shortage.subject(), shortage.isExceeded() ? "full" : "low"))
              .toList();
    } else if (command instanceof RaiseAlarm alarm) {
      return "raise " + alarm.alarm().getCode();
    } else if (command instanceof ClearAlarm alarm) {
      return "clear " + alarm.type().code();
    }
    return command.toString();
  }

  private static String formatAttempt(Attempt attempt) {
    return "p%d on %s".formatted(attempt.partition, attempt.worker.name);
  }
}
