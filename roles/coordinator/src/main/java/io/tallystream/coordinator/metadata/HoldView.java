package io.tallystream.coordinator.metadata;

import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.CommandCounter;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BillingHold;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CommandCounts;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.DeferredBlock;
import io.tallystream.protocol.proto.HoldStage;
import io.tallystream.protocol.proto.JobVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Decides what the hold of the latest fork resolution in {@code metadata} still delays. */
public record HoldView(Metadata metadata) {
  /**
   * Returns whether only the {@link #listExemptBlocks exempt blocks} and {@link MissingIds} may be
   * planned.
   */
  public boolean isBillingHeld() {
    long untilNumber = getHold().getUntilJobVersionNumber();
    return metadata.getHistory().getResolution().hasHold()
        && !getHold().getPlansAllInput()
        && (untilNumber == 0
            || getCounts().getEffectiveVersionNumber() < untilNumber
            || !getHold().getStagesList().stream().allMatch(this::isReached));
  }

  /** Returns whether the watermark and the expiry time must not advance. */
  public boolean isEventTimeHeld() {
    return isBillingHeld() || getHold().getHoldsEventTime();
  }

  /** Returns the blocks, planned or not, whose preceding abandoned commands have been repeated. */
  public List<BlockInterval> listExemptBlocks() {
    return listReachedStages().stream().flatMap(stage -> stage.getBlocksList().stream()).toList();
  }

  public List<HoldStage> listReachedStages() {
    return getHold().getStagesList().stream().takeWhile(this::isReached).toList();
  }

  /** Describes the records that must be resent before the next abandoned command, if any. */
  public Optional<String> describeMissingIds() {
    List<HoldStage> stages = countRemainingStages() == 0 ? List.of() : listReachedStages();
    return IntStream.range(0, stages.size())
        .filter(index -> !stages.get(index).getMissingRuns().isEmpty())
        .mapToObj(
            index -> {
              RunList runs = RunList.decodeRuns(stages.get(index).getMissingRuns());
              return "Usage that preceded the next abandoned command is not billed yet: run_count=%d, from site_id=%d, stream_id=%d, sequence=%d. Resend the records that missing-ids-%d.csv of the export lists, without other new records and while no other sender uses the same workers. If they are lost, run `tally cluster end-hold --skip-missing-ids`."
                  .formatted(
                      runs.getRunCount(),
                      runs.getSiteId(0),
                      runs.getStreamId(0),
                      runs.getFirstSequence(0),
                      index + 1);
            })
        .findFirst();
  }

  /** Returns the blocks whose conflicts await their originals. The end of the hold frees none. */
  public SegmentBlocks findDeferredBlocks() {
    SegmentBlocks blocks = new SegmentBlocks();
    for (DeferredBlock deferred : metadata.getHistory().getResolution().getDeferredBlocksList()) {
      RunList runs = RunList.decodeRuns(deferred.getAwaitedRuns());
      if (IntStream.range(0, runs.getRunCount())
          .anyMatch(
              run ->
                  metadata
                          .getSequenceIndex()
                          .countIds(
                              runs.getSiteId(run),
                              runs.getStreamId(run),
                              runs.getFirstSequence(run),
                              runs.getCount(run))
                      < runs.getCount(run))) {
        blocks.addBlocks(deferred.getBlock());
      }
    }
    return blocks;
  }

  /** Returns whether {@code command} closes a period that was open for blocks that are held. */
  public boolean closesPeriodOfHeldBlocks(ControlCommand command) {
    if (!isBillingHeld() || !JobCommands.closesPeriod(command)) {
      return false;
    }
    String closedThrough =
        JobCommands.getClosedThrough(JobCommands.parseUpgrade(command).getVersion());
    return getHold().getStagesList().stream()
        .dropWhile(this::isReached)
        .anyMatch(
            stage -> hasUsage(stage) && stage.getClosedThrough().compareTo(closedThrough) < 0);
  }

  /**
   * Returns the date of the next period close that must be repeated before held blocks are billed.
   */
  public Optional<String> findAwaitedClose() {
    return getHold().getStagesList().stream()
        .filter(stage -> getHold().getAwaitsCloses() && hasUsage(stage))
        .map(HoldStage::getClosedThrough)
        .filter(date -> date.compareTo(JobCommands.getClosedThrough(getVersion())) > 0)
        .findFirst();
  }

  /**
   * Returns the date of the last abandoned close, if the stages have all usage that preceded it.
   */
  public Optional<String> findLastRepeatableClose() {
    return getHold().getStagesList().stream()
        .filter(stage -> getHold().getAwaitsCloses())
        .map(HoldStage::getClosedThrough)
        .max(Comparator.naturalOrder());
  }

  /** Returns the number of abandoned commands that have yet to be repeated. */
  public long countRemainingStages() {
    return getHold().getStagesList().stream().dropWhile(this::isReached).count();
  }

  private static boolean hasUsage(HoldStage stage) {
    return stage.getBlocksCount() > 0 || !stage.getMissingRuns().isEmpty();
  }

  private boolean isReached(HoldStage stage) {
    CommandCounts counts = getCounts();
    return (counts.getEffectiveVersionNumber() >= stage.getJobVersionNumber()
            || (stage.getJobVersionHash() != 0
                && stage.getJobVersionHash() == counts.getVersionHash()))
        && JobCommands.getClosedThrough(getVersion()).compareTo(stage.getClosedThrough()) >= 0
        && stage.getLoadCountsByTableMap().entrySet().stream()
            .allMatch(
                loads ->
                    counts.getLoadCountsByTableOrDefault(loads.getKey(), 0) >= loads.getValue());
  }

  /** A replan changes the version without a new batch, which would count it. */
  private CommandCounts getCounts() {
    return CommandCounter.addVersion(getHold().getCommandCounts(), getVersion());
  }

  public BillingHold getHold() {
    return metadata.getHistory().getResolution().getHold();
  }

  private JobVersion getVersion() {
    return metadata.getJobRegistry().getVersion();
  }
}
