package io.tallystream.coordinator.metadata.plans;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.LookupTableState;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.QuarantinedRecord;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.Replan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Derives the plans that a replan puts in the place of unpublished ones. They keep their batch
 * numbers, ranges, exclusions, comparison results, commands and clocks. See journal/replan.md.
 */
public final class Replanner {
  private Replanner() {}

  /** Returns {@code plans} with the quarantines of {@code replan} added. */
  public static List<BatchPlan> addQuarantines(List<BatchPlan> plans, Replan replan) {
    Map<Long, BatchPlan.Builder> plansByBatch = new TreeMap<>();
    plans.forEach(plan -> plansByBatch.put(getHeader(plan).getBatch(), plan.toBuilder()));
    for (RangeQuarantine added : replan.getQuarantinesList()) {
      BatchPlan.Builder plan = Objects.requireNonNull(plansByBatch.get(added.getBatch()));
      PlanRange.Builder range = plan.getRanges(added.getRangeIndex()).toBuilder();
      Map<Integer, QuarantinedRecord> recordsByIndex = new TreeMap<>();
      Stream.concat(range.getQuarantinedRecordsList().stream(), added.getRecordsList().stream())
          .forEach(record -> recordsByIndex.putIfAbsent(record.getRecordIndex(), record));
      plan.setRanges(
          added.getRangeIndex(),
          range.clearQuarantinedRecords().addAllQuarantinedRecords(recordsByIndex.values()));
    }
    return plansByBatch.values().stream().map(BatchPlan.Builder::build).toList();
  }

  /** Returns whether each quarantine of {@code replan} names a range of {@code plans}. */
  public static boolean hasQuarantinedRanges(List<BatchPlan> plans, Replan replan) {
    return replan.getQuarantinesList().stream()
        .allMatch(
            added ->
                plans.stream()
                    .anyMatch(
                        plan ->
                            getHeader(plan).getBatch() == added.getBatch()
                                && Integer.compareUnsigned(
                                        added.getRangeIndex(), plan.getRangesCount())
                                    < 0));
  }

  /**
   * Returns {@code plans} with the version of {@code upgrade}, and without the quarantines that
   * other code caused.
   */
  public static List<BatchPlan> replaceVersion(
      List<BatchPlan> plans, Replan replan, JobUpgrade upgrade, List<String> loadedTableNames) {
    List<BatchPlan> replaced = new ArrayList<>();
    for (BatchPlan plan : plans) {
      BatchHeader previous = getHeader(plan);
      BatchHeader.Builder header =
          previous.toBuilder().setJobVersion(upgrade.getVersion()).clearLoadedTableNames();
      // A plan of version 1 lists no tables, and a worker drops those that are not joined or
      // listed.
      (previous.getPlanVersion() == 0 ? loadedTableNames : previous.getLoadedTableNamesList())
          .stream()
              .filter(name -> !upgrade.getDroppedTableNamesList().contains(name))
              .forEach(header::addLoadedTableNames);
      if (previous.hasTimes() && replan.hasUpgradeTimes()) {
        header.setTimes(replaceTimeOptions(previous.getTimes(), replan.getUpgradeTimes()));
      }
      BatchPlan.Builder builder = replaceHeader(plan, header).clearRanges();
      plan.getRangesList().forEach(range -> builder.addRanges(removePoisonRecords(range)));
      replaced.add(builder.build());
    }
    return replaced;
  }

  private static PlanRange.Builder removePoisonRecords(PlanRange range) {
    return range.toBuilder()
        .clearQuarantinedRecords()
        .addAllQuarantinedRecords(
            range.getQuarantinedRecordsList().stream()
                .filter(CorrectionIds::isQuarantinedForId)
                .toList());
  }

  /**
   * Returns whether the version of {@code upgrade} can apply the lookup table changes of {@code
   * plans}: it joins each table that they load, with the fields of the chunks, and none that they
   * drop.
   *
   * @param previousTableNames the loaded tables of the batch before {@code plans}
   */
  public static boolean canApplyTables(
      List<BatchPlan> plans,
      JobUpgrade upgrade,
      List<String> previousTableNames,
      List<LookupTableState> loadedTables) {
    // The tables with whose fields those of the upgrade were compared when it was validated.
    List<String> comparedNames =
        Stream.concat(
                upgrade.getPreviousTablesList().stream(),
                loadedTables.stream().filter(table -> !table.getDefinition().isEmpty()))
            .map(LookupTableState::getTableName)
            .toList();
    List<String> joinedNames = upgrade.getLookupTableNamesList();
    List<String> loadedNames = previousTableNames;
    for (BatchPlan plan : plans) {
      BatchHeader header = getHeader(plan);
      if (!loadedNames.stream()
          .filter(joinedNames::contains)
          .allMatch(header.getLoadedTableNamesList()::contains)) {
        return false;
      }
      loadedNames = header.getLoadedTableNamesList();
      List<String> chunkNames = JobCommands.listLoadedTableNames(header.getCommandsList());
      if (!joinedNames.containsAll(chunkNames) || !comparedNames.containsAll(chunkNames)) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code plans} with new hashes, each of which covers the entry and its predecessor. */
  static List<BatchPlan> chainHashes(List<BatchPlan> plans, long entryHash, long previousPlanHash) {
    List<BatchPlan> chained = new ArrayList<>();
    long previousHash = previousPlanHash;
    for (BatchPlan plan : plans) {
      BatchHeader header = getHeader(plan);
      long planHash =
          KeyHash.combineHash(KeyHash.combineHash(entryHash, previousHash), header.getPlanHash());
      BatchHeader.Builder next =
          header.toBuilder()
              .setFirstPlanHash(TimelineMarks.getFirstPlanHash(header))
              .setPreviousPlanHash(previousHash)
              .setPlanHash(planHash);
      chained.add(replaceHeader(plan, next).build());
      previousHash = planHash;
    }
    return chained;
  }

  private static BatchTimes.Builder replaceTimeOptions(BatchTimes times, BatchTimes upgradeTimes) {
    BatchTimes.Builder replaced =
        times.toBuilder()
            .setMinEventTimeMillis(upgradeTimes.getMinEventTimeMillis())
            .setMaxEventTimeMillis(
                times.getLatestArrivalMillis() + upgradeTimes.getMaxEventTimeMillis())
            .setMaxFutureTimeSet(upgradeTimes.getMaxFutureTimeSet());
    return upgradeTimes.hasZoneRules()
        ? replaced.setZoneRules(upgradeTimes.getZoneRules())
        : replaced.clearZoneRules();
  }

  private static BatchPlan.Builder replaceHeader(BatchPlan plan, BatchHeader.Builder header) {
    return plan.toBuilder().setManifest(plan.getManifest().toBuilder().setHeader(header));
  }

  private static BatchHeader getHeader(BatchPlan plan) {
    return plan.getManifest().getHeader();
  }
}
