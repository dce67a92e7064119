package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.protocol.proto.BatchCut;
import io.tallystream.protocol.proto.MetadataEntry;

/** Decides when to cut a batch, and commits the cut. It never waits long for a worker. */
final class BatchCutter {
  /** Enough to keep every stage busy. Further batches would only repeat a batch's fixed costs. */
  private static final int LATE_WINDOW_BATCHES = 3;

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final AdmissionController admission;
  private final WorkerPoller poller;
  private final Publisher publisher;
  private final CutBuilder cutBuilder;
  private final CommandQueue commands;
  private final ResendVerifier verifier;
  private final Timelines timelines;
  private final TimePlanner timePlanner;
  private boolean cutDue = true;
  private boolean cutting;

  BatchCutter(
      LeaderContext context,
      WorkerRegistry workers,
      AdmissionController admission,
      WorkerPoller poller,
      Publisher publisher,
      CutBuilder cutBuilder,
      CommandQueue commands,
      ResendVerifier verifier,
      Timelines timelines,
      TimePlanner timePlanner) {
    this.context = context;
    this.workers = workers;
    this.admission = admission;
    this.poller = poller;
    this.publisher = publisher;
    this.cutBuilder = cutBuilder;
    this.commands = commands;
    this.verifier = verifier;
    this.timelines = timelines;
    this.timePlanner = timePlanner;
  }

  /** Makes a cut due every batch interval after {@code previousMillis}, and runs {@code onDue}. */
  void scheduleCuts(long previousMillis, Runnable onDue) {
    long nowMillis = context.getMonotonicMillis();
    long dueMillis = Math.max(previousMillis + context.cluster.batchIntervalMillis(), nowMillis);
    context.schedule(
        dueMillis - nowMillis,
        () -> {
          cutDue = true;
          onDue.run();
          scheduleCuts(dueMillis, onDue);
        });
  }

  /** Starts a cut if one is due and the window allows it; {@code onFinished} runs at its end. */
  void cutIfDue(Runnable onFinished) {
    if (!cutDue
        || cutting
        || !publisher.hasFencedAll()
        || isWindowFull()
        || !timePlanner.hasTime()) {
      return;
    }
    cutting = true;
    cutDue = false;
    long startMillis = context.getMonotonicMillis();
    timePlanner.startPolls();
    poller.collectReports(
        () ->
            commitCut(
                startMillis,
                () -> {
                  cutting = false;
                  onFinished.run();
                }));
  }

  private boolean isWindowFull() {
    long publishedBatch = publisher.getPublishedBatch();
    long plannedBatch = context.metadata.getPlannedBatch();
    return plannedBatch - publishedBatch
            >= context.getSetting(CoordinatorSettings.MAX_UNPUBLISHED_BATCHES)
        || (admission.isBehind() && plannedBatch - publishedBatch >= LATE_WINDOW_BATCHES)
        || context.metadata.countRecords(publishedBatch, plannedBatch)
            >= BatchLimits.computeLimits(context, workers).windowRecordCount();
  }

  private void commitCut(long startMillis, Runnable onFinished) {
    // The previous epoch of this term, before a fork's resolution, may have left a cut in the log.
    if (context.metadata.isPreparingCut()) {
      onFinished.run();
      return;
    }
    BatchLimits limits = BatchLimits.computeLimits(context, workers);
    CutBuilder.Selection selection =
        cutBuilder.selectBlocks(
            Math.min(limits.recordCount(), admission.getMaxBatchRecords()), limits.byteCount());
    VerdictQueue.Selection verdicts = verifier.selectVerdicts();
    BatchCut cut =
        timePlanner
            .startCut(commands.listNextCommands())
            .setPreviousPlanHash(context.metadata.getLastHeader().getPlanHash())
            .addAllVerdicts(verdicts.verdicts())
            .addAllRanges(selection.ranges())
            .build();
    if (cut.getRangesCount() == 0
        && cut.getCommandsCount() == 0
        && cut.getVerdictsCount() == 0
        && !timePlanner.changesHeldJump(cut)) {
      onFinished.run();
      return;
    }
    cutDue |= selection.capped() || verdicts.capped();
    long batch = context.metadata.getPlannedBatch() + 1;
    context.appendEntry(
        MetadataEntry.newBuilder().setCut(cut),
        () -> {
          if (context.metadata.hasPlan(batch)) {
            timelines.recordPlan(context.metadata.getPlan(batch).getManifest(), startMillis);
          }
          commands.completePlanned();
          verifier.handleCut();
          onFinished.run();
        });
  }
}
