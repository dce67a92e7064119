package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.time.TimePlanner;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.Replan;
import java.util.List;
import java.util.Optional;

/** Proposes replans, one at a time. {@link Metadata} decides whether a proposal still applies. */
public final class ReplanProposer {
  private final LeaderContext context;
  private final ClusterState state;
  private final Metadata metadata;
  private final ControlCommandQueue commands;
  private final PoisonSearch poisonSearch;
  private final TimePlanner timePlanner;
  private boolean appending;

  public ReplanProposer(
      LeaderContext context,
      ClusterState state,
      ControlCommandQueue commands,
      PoisonSearch poisonSearch,
      TimePlanner timePlanner) {
    this.timePlanner = timePlanner;
    this.poisonSearch = poisonSearch;
    this.context = context;
    this.state = state;
    this.commands = commands;
    metadata = context.metadata;
  }

  /**
   * Replans with a queued upgrade if the job has failed in the next batch, since a later batch
   * might never run, or else with the confirmed poison records.
   */
  public void proposeIfDue(Runnable onFinished) {
    List<RangeQuarantine> quarantines = poisonSearch.advanceSearch();
    long firstBatch = metadata.getIntentBatch() + 1;
    // A replan discards commits, and those of a batch with an intent may not be reproducible.
    if (appending
        || state.publication.getPublishedBatch() + 1 != firstBatch
        || !metadata.hasPlan(firstBatch)) {
      return;
    }
    Optional<ControlCommand> upgrade =
        commands.listNextCommands().stream().filter(JobCommands::canReplan).findFirst();
    if (upgrade.isPresent()
        && context.alarms.findJobAlarm().isPresent()
        && state.publication.hasJobFailure(firstBatch)) {
      commands.markProposed(upgrade.get());
      appendReplan(
          Replan.newBuilder()
              .setFirstBatch(firstBatch)
              .setUpgrade(upgrade.get())
              .setUpgradeTimes(
                  timePlanner.createUpgradeTimes(
                      JobCommands.parseUpgrade(upgrade.get()).getVersion())),
          onFinished);
    } else if (!quarantines.isEmpty()) {
      appendReplan(
          Replan.newBuilder().setFirstBatch(firstBatch).addAllQuarantines(quarantines), onFinished);
    }
  }

  private void appendReplan(Replan.Builder replan, Runnable onFinished) {
    appending = true;
    int replanCount = metadata.getPlans().getReplanCount();
    context.appendEntry(
        MetadataEntry.newBuilder().setReplan(replan.setReplanCount(replanCount)),
        () -> {
          appending = false;
          if (metadata.getPlans().getReplanCount() > replanCount) {
            context
                .getMetric("replans_total", "Times that unpublished plans were replaced.")
                .increment();
            context.alarms.clearJobAlarms();
            state.publication.clearJobFailures();
            state.checkpointProgress.recordReplan(state.publication.getPublishedBatch());
            state.attempts.handleReplan(state.workers.getWorkers());
          }
          commands.completePlanned();
          onFinished.run();
        });
  }
}
