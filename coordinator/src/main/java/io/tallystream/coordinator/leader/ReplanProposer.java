package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.Replan;
import java.util.List;
import java.util.Optional;

/** Proposes replans, one at a time. {@link Metadata} decides whether a proposal still applies. */
final class ReplanProposer {
  private final LeaderContext context;
  private final Metadata metadata;
  private final Publisher publisher;
  private final CommandQueue commands;
  private final PoisonSearch poisonSearch;
  private final WorkerRegistry workers;
  private final AttemptTable attempts;
  private boolean appending;

  ReplanProposer(
      LeaderContext context,
      Publisher publisher,
      CommandQueue commands,
      WorkerRegistry workers,
      AttemptTable attempts,
      PoisonSearch poisonSearch) {
    this.workers = workers;
    this.attempts = attempts;
    this.poisonSearch = poisonSearch;
    this.context = context;
    this.publisher = publisher;
    this.commands = commands;
    metadata = context.metadata;
  }

  /**
   * Replans with a queued upgrade during an alarm about the job, since a later batch might never
   * run, or else with the confirmed poison records.
   */
  void proposeIfDue(Runnable onFinished) {
    List<RangeQuarantine> quarantines = poisonSearch.advanceSearch();
    long firstBatch = metadata.getIntentBatch() + 1;
    // A replan discards commits, and those of a batch with an intent may not be reproducible.
    if (appending
        || publisher.getPublishedBatch() + 1 != firstBatch
        || !metadata.hasPlan(firstBatch)) {
      return;
    }
    Optional<ControlCommand> upgrade =
        commands.listNextCommands().stream().filter(JobCommands::canReplan).findFirst();
    if (upgrade.isPresent() && context.alarms.findJobAlarm().isPresent()) {
      appendReplan(
          Replan.newBuilder().setFirstBatch(firstBatch).setUpgrade(upgrade.get()), onFinished);
    } else if (!quarantines.isEmpty()) {
      appendReplan(
          Replan.newBuilder().setFirstBatch(firstBatch).addAllQuarantines(quarantines), onFinished);
    }
  }

  private void appendReplan(Replan.Builder replan, Runnable onFinished) {
    appending = true;
    int replanCount = metadata.getReplanCount();
    context.appendEntry(
        MetadataEntry.newBuilder().setReplan(replan.setReplanCount(replanCount)),
        () -> {
          appending = false;
          if (metadata.getReplanCount() > replanCount) {
            context
                .getMetric("replans_total", "Times that unpublished plans were replaced.")
                .increment();
            context.alarms.clearJobAlarms();
            attempts.handleReplan(workers.getWorkers());
          }
          commands.completePlanned();
          onFinished.run();
        });
  }
}
