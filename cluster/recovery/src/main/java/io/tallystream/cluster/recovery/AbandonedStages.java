package io.tallystream.cluster.recovery;

import io.tallystream.api.data.Columns;
import io.tallystream.cluster.recovery.RecordIdSet.StreamKey;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.CommandCounter;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CommandCounts;
import io.tallystream.protocol.proto.HoldStage;
import io.tallystream.protocol.proto.JobChanges;
import io.tallystream.protocol.proto.JobVersion;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;

/**
 * Divides the abandoned batches into stages, at each upgrade, table load and period close, and
 * assigns the stored blocks to them. The stages end before the first batch that is not listed.
 */
final class AbandonedStages {
  /** Bounds the resolution's log entry to a few MB. */
  private static final int MAX_MISSING_RUN_COUNT = 100_000;

  private record Stage(HoldStage condition, RecordIdSet ids, SegmentBlocks blocks) {}

  private final long plannedBatch;
  private final List<Stage> stages = new ArrayList<>();
  private final List<String> commands = new ArrayList<>();
  private final RecordIdSet storedIds = new RecordIdSet();
  private final RecordIdSet firstStageStoredIds = new RecordIdSet();

  /** The blocks that the log's hold allows before the next command, and their ids. */
  private final SegmentBlocks exemptBlocks = new SegmentBlocks();

  private final RecordIdSet exemptIds = new RecordIdSet();

  /** The blocks of all stages of the log's hold, and their ids. */
  private final SegmentBlocks earlierStageBlocks = new SegmentBlocks();

  private final RecordIdSet earlierStageIds = new RecordIdSet();
  private final boolean isBillingHeld;
  private final CommandCounts initialCounts;
  private CommandCounts counts;
  private long lastBatch;
  private Columns correctedRuns = new RecordIdSet().listRuns();

  AbandonedStages(Metadata metadata) {
    plannedBatch = metadata.getPlannedBatch();
    lastBatch = metadata.getIntentBatch();
    JobVersion version = metadata.getJobRegistry().getVersion();
    initialCounts = CommandCounter.addVersion(CommandCounts.getDefaultInstance(), version);
    counts = initialCounts;
    addStage(createCondition(JobCommands.getClosedThrough(version)));
    HoldView hold = new HoldView(metadata);
    isBillingHeld = hold.isBillingHeld();
    if (isBillingHeld) {
      metadata.getPlans().getPlannedBlocks().listBlocks().forEach(exemptBlocks::addBlocks);
      hold.listExemptBlocks().forEach(exemptBlocks::addBlocks);
      for (HoldStage stage : hold.getHold().getStagesList()) {
        stage.getBlocksList().forEach(earlierStageBlocks::addBlocks);
        earlierStageIds.addRuns(RecordIdSet.decodeRuns(stage.getMissingRuns()).listRuns());
      }
      for (HoldStage stage : hold.listReachedStages()) {
        exemptIds.addRuns(RecordIdSet.decodeRuns(stage.getMissingRuns()).listRuns());
      }
    }
  }

  /** Records whether the log's hold allows the {@code ids} of an unpublished block. */
  void compareWithEarlierHold(BlockInterval location, RecordIdSet ids) {
    if (exemptBlocks.containsBlocks(location)) {
      exemptIds.addRuns(ids.listRuns());
    } else if (earlierStageBlocks.containsBlocks(location)) {
      earlierStageIds.addRuns(ids.listRuns());
    }
  }

  /** Returns whether these batches accepted a stored record that the log's hold would delay. */
  boolean hasEndedEarlierHold() {
    if (!isBillingHeld) {
      return false;
    }
    RecordIdSet delayedIds = new RecordIdSet();
    delayedIds.addRuns(storedIds.listRuns());
    delayedIds.removeRuns(exemptIds.listRuns());
    // No command preceded the first stage, so its batches reached no further stage of the hold.
    RecordIdSet allowedIds = new RecordIdSet();
    allowedIds.addRuns(earlierStageIds.listRuns());
    allowedIds.removeRuns(stages.get(0).ids.listRuns());
    return !allowedIds.containsIds(delayedIds);
  }

  /** Adds the ids that {@code batch} accepted, unless it does not follow the previous batch. */
  void addBatch(long batch, JobChanges changes, Columns runs) {
    if (batch != lastBatch + 1) {
      return;
    }
    lastBatch = batch;
    // The log still has the loads of its unpublished plans.
    addCommands(
        batch > plannedBatch ? changes : changes.toBuilder().clearCompletedTableNames().build());
    getLastStage().ids.addRuns(runs);
  }

  /** Returns whether each of {@code ids} is in a block of its own stage. */
  boolean hasStoredIds(RecordIdSet ids) {
    return storedIds.containsIds(ids);
  }

  /** Assigns a block to the latest stage of its ids, unless the stage of one is unknown. */
  void addBlock(BlockInterval location, RecordIdSet ids, PublishedInput published) {
    IntSummaryStatistics stageIndexes = new IntSummaryStatistics();
    stageIndexes.accept(0);
    ids.visitIds(
        (stream, sequence) ->
            stageIndexes.accept(
                published.containsId(stream, sequence) ? 0 : findStageIndex(stream, sequence)));
    if (stageIndexes.getMin() < 0) {
      return;
    }
    Stage stage = stages.get(stageIndexes.getMax());
    stage.blocks.addBlocks(location);
    ids.visitIds(
        (stream, sequence) -> {
          if (stage.ids.containsId(stream, sequence)) {
            storedIds.addIds(stream, sequence, 1);
          }
        });
    if (stageIndexes.getMax() == 0) {
      firstStageStoredIds.addRuns(ids.listRuns());
    }
  }

  CommandCounts getInitialCounts() {
    return initialCounts;
  }

  /** Returns the number of abandoned upgrades that equal their predecessor. */
  long countRetriedUpgrades() {
    return counts.getVersionNumber() - counts.getEffectiveVersionNumber();
  }

  List<HoldStage> listStages() {
    List<RecordIdSet> missingIds = listMissingIds();
    List<HoldStage> holdStages = new ArrayList<>();
    for (int index = 0; index < stages.size(); index++) {
      Stage stage = stages.get(index);
      HoldStage.Builder holdStage =
          stage.condition.toBuilder().addAllBlocks(stage.blocks.listBlocks());
      if (!missingIds.get(index).isEmpty()) {
        holdStage.setMissingRuns(missingIds.get(index).encodeRuns());
      }
      holdStages.add(holdStage.build());
    }
    return holdStages;
  }

  /** Sets the ids that no sender must resend. */
  void setCorrectedRuns(Columns runs) {
    correctedRuns = runs;
  }

  /** Returns each stage's ids that its blocks lack, or empty sets if those are too many. */
  List<RecordIdSet> listMissingIds() {
    Columns storedRuns = listStoredRuns();
    List<RecordIdSet> idsByStage = new ArrayList<>();
    long runCount = 0;
    for (Stage stage : stages) {
      RecordIdSet ids = new RecordIdSet();
      ids.addRuns(stage.ids.listRuns());
      ids.removeRuns(storedRuns);
      ids.removeRuns(correctedRuns);
      runCount += ids.listRuns().getRowCount();
      idsByStage.add(ids);
    }
    if (runCount > MAX_MISSING_RUN_COUNT) {
      idsByStage.replaceAll(ids -> new RecordIdSet());
    }
    return idsByStage;
  }

  /** Returns whether {@link #listMissingIds} has all ids of {@code runs}. */
  boolean awaitsRuns(Columns runs) {
    RecordIdSet remainingIds = new RecordIdSet();
    remainingIds.addRuns(runs);
    listMissingIds().forEach(ids -> remainingIds.removeRuns(ids.listRuns()));
    return remainingIds.isEmpty();
  }

  /** Describes the commands between the stages, oldest first. */
  List<String> listCommands() {
    return List.copyOf(commands);
  }

  /** Returns the ids that are in a block of their own stage. */
  Columns listStoredRuns() {
    return storedIds.listRuns();
  }

  /** Returns the ids of the blocks that precede every abandoned command. */
  Columns listFirstStageRuns() {
    return firstStageStoredIds.listRuns();
  }

  /** Returns -1 if no stage has the id. */
  private int findStageIndex(StreamKey stream, long sequence) {
    int index = stages.size() - 1;
    while (index >= 0 && !stages.get(index).ids.containsId(stream, sequence)) {
      index--;
    }
    return index;
  }

  private void addCommands(JobChanges changes) {
    HoldStage previous = getLastStage().condition;
    String closedThrough = previous.getClosedThrough();
    if (changes.getVersionNumber() > counts.getVersionNumber()) {
      closedThrough = changes.getClosedThrough();
      commands.add(
          closedThrough.equals(previous.getClosedThrough())
              ? "job upgrade to version " + changes.getVersionNumber()
              : "period close " + closedThrough);
    }
    changes.getCompletedTableNamesList().forEach(name -> commands.add("job load " + name));
    counts = CommandCounter.addBatch(counts, changes);
    HoldStage next = createCondition(closedThrough);
    if (!next.equals(previous)) {
      addStage(next);
    }
  }

  private HoldStage createCondition(String closedThrough) {
    return HoldStage.newBuilder()
        .setJobVersionNumber(counts.getEffectiveVersionNumber())
        .setJobVersionHash(counts.getVersionHash())
        .setClosedThrough(closedThrough)
        .putAllLoadCountsByTable(counts.getLoadCountsByTableMap())
        .build();
  }

  private void addStage(HoldStage condition) {
    stages.add(new Stage(condition, new RecordIdSet(), new SegmentBlocks()));
  }

  private Stage getLastStage() {
    return stages.get(stages.size() - 1);
  }
}
