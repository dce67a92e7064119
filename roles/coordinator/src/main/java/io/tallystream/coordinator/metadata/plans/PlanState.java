package io.tallystream.coordinator.metadata.plans;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.OutputDigests;
import io.tallystream.protocol.proto.Release;
import io.tallystream.protocol.proto.Replan;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The plans that lineage still needs, and how far they are published and released. */
public final class PlanState {
  /** A plan, its encoding, and the records of all retained plans up to and including it. */
  private record RetainedPlan(BatchPlan plan, ByteSlice encoded, long cumulativeRecordCount) {}

  /** Holds the last released plan too, whose manifest a rebuilt shard may need. */
  private final TreeMap<Long, RetainedPlan> plans = new TreeMap<>();

  private final TreeMap<Long, OutputDigests> digestsByBatch = new TreeMap<>();
  private final SegmentBlocks plannedBlocks = new SegmentBlocks();
  private final SegmentBlocks releasedBlocks = new SegmentBlocks();
  private Release release = Release.getDefaultInstance();
  private long releasedBatch;
  private long intentBatch;
  private int replanCount;

  /** Returns the latest plan's header, or a header of batch 0. */
  public BatchHeader getLastHeader() {
    return plans.isEmpty()
        ? BatchHeader.getDefaultInstance()
        : plans.lastEntry().getValue().plan().getManifest().getHeader();
  }

  public long getPlannedBatch() {
    return plans.isEmpty() ? 0 : plans.lastKey();
  }

  public long getIntentBatch() {
    return intentBatch;
  }

  public long getReleasedBatch() {
    return releasedBatch;
  }

  public boolean hasPlan(long batch) {
    return plans.containsKey(batch);
  }

  public BatchHeader getHeader(long batch) {
    return getPlan(batch).getManifest().getHeader();
  }

  public BatchPlan getPlan(long batch) {
    RetainedPlan retained = plans.get(batch);
    if (retained == null) {
      throw new IllegalStateException(
          "batch=%d is not retained: releasedBatch=%d, plannedBatch=%d"
              .formatted(batch, releasedBatch, getPlannedBatch()));
    }
    return retained.plan();
  }

  /** Returns the digest of a shard's outputs that the intent of an unreleased batch names. */
  public OptionalLong findOutputDigest(long batch, int shardIndex) {
    OutputDigests digests = digestsByBatch.get(batch);
    return digests == null ? OptionalLong.empty() : OptionalLong.of(digests.getDigests(shardIndex));
  }

  /** Returns a shard's manifest of a batch, with the split outcomes and winners of its intent. */
  public Manifest getPublishedManifest(long batch, int shardIndex) {
    Manifest.Builder manifest = getPlan(batch).getManifest().toBuilder();
    OutputDigests digests = digestsByBatch.getOrDefault(batch, OutputDigests.getDefaultInstance());
    if (digests.hasSplitOutcomes()) {
      manifest.setSplitOutcomes(digests.getSplitOutcomes());
    }
    if (shardIndex < digests.getWinnersCount()) {
      manifest.setWinners(digests.getWinners(shardIndex));
    }
    return manifest.build();
  }

  /** Returns how many replans have replaced plans. */
  public int getReplanCount() {
    return replanCount;
  }

  /** Returns the batch of the checkpoint that the release names for {@code partition}, or 0. */
  public long getReleasedCheckpointBatch(int partition) {
    return releasedBatch == 0 ? 0 : release.getCheckpointBatches(partition);
  }

  /** Returns the latest batch of any checkpoint that the release names, or 0. */
  public long getLatestReleasedCheckpointBatch() {
    return releasedBatch == 0 ? 0 : Collections.max(release.getCheckpointBatchesList());
  }

  /**
   * Returns the records, resends included, of the unreleased batches in (afterBatch, lastBatch].
   */
  public long countRecords(long afterBatch, long lastBatch) {
    return getCumulativeRecordCount(lastBatch) - getCumulativeRecordCount(afterBatch);
  }

  public SegmentBlocks getPlannedBlocks() {
    return plannedBlocks;
  }

  public SegmentBlocks getReleasedBlocks() {
    return releasedBlocks;
  }

  /** Returns the retained plans from {@code firstBatch} on. */
  public List<BatchPlan> listPlansFrom(long firstBatch) {
    return listPlans(plans.tailMap(firstBatch));
  }

  /** Adds the plan of the next batch, which is derived from {@code allocation}. */
  public void addPlan(BatchAllocation allocation, BatchPlan plan) {
    retainPlan(ByteSlice.wrap(plan.toByteArray()));
    allocation.getRangesList().forEach(range -> plannedBlocks.addBlocks(range.getBlocks()));
  }

  /** Replaces a plan by {@code replanned}, if both stem from the same allocation. */
  public void adoptPlan(BatchPlan replanned) {
    BatchHeader header = replanned.getManifest().getHeader();
    if (TimelineMarks.getFirstPlanHash(header)
        == TimelineMarks.getFirstPlanHash(getHeader(header.getBatch()))) {
      plans.remove(header.getBatch());
      retainPlan(ByteSlice.wrap(replanned.toByteArray()));
    }
  }

  public void applyIntent(MetadataEntry entry) {
    long batch = entry.getPublishIntent();
    if (!entry.hasIntentPlanHash()
        || (hasPlan(batch) && getHeader(batch).getPlanHash() == entry.getIntentPlanHash())) {
      if (batch > intentBatch && entry.hasOutputDigests()) {
        digestsByBatch.put(batch, entry.getOutputDigests());
      }
      intentBatch = Math.max(intentBatch, batch);
    }
  }

  /** Returns false if a publish intent or another replan was applied before {@code replan}. */
  public boolean canApplyReplan(Replan replan) {
    long firstBatch = replan.getFirstBatch();
    return firstBatch > intentBatch
        && hasPlan(firstBatch)
        && replan.getReplanCount() == replanCount;
  }

  /** Returns the header of the batch before {@code batch}, or a header of batch 0. */
  public BatchHeader getPreviousHeader(long batch) {
    return batch == 1 ? BatchHeader.getDefaultInstance() : getHeader(batch - 1);
  }

  /** Replaces the plans from {@code firstBatch} on, with hashes derived from {@code entryHash}. */
  public void replacePlans(long firstBatch, List<BatchPlan> replacements, long entryHash) {
    long previousHash = getPreviousHeader(firstBatch).getPlanHash();
    plans.tailMap(firstBatch).clear();
    Replanner.chainHashes(replacements, entryHash, previousHash)
        .forEach(plan -> retainPlan(ByteSlice.wrap(plan.toByteArray())));
    replanCount++;
  }

  /**
   * Returns the plans that {@code next} releases, or nothing if it is ignored because it names an
   * older checkpoint than a release that was applied after it was proposed.
   */
  public Optional<List<BatchPlan>> applyRelease(Release next) {
    for (int partition = 0; partition < next.getCheckpointBatchesCount(); partition++) {
      if (next.getCheckpointBatches(partition) < getReleasedCheckpointBatch(partition)) {
        return Optional.empty();
      }
    }
    long nextBatch = getLeastBatch(next);
    List<BatchPlan> released = listPlans(plans.subMap(releasedBatch, false, nextBatch, true));
    plans.headMap(nextBatch).clear();
    digestsByBatch.headMap(nextBatch, true).clear();
    release = next;
    releasedBatch = nextBatch;
    return Optional.of(released);
  }

  /** Appends one chunk per plan to {@code chunks}. */
  public void writeSnapshot(MetadataSnapshot.Builder snapshot, List<ByteSlice> chunks) {
    snapshot
        .setIntentBatch(intentBatch)
        .setReplanCount(replanCount)
        .setRelease(release)
        .addAllOutputDigests(digestsByBatch.values())
        .addAllPlannedBlocks(plannedBlocks.listBlocks())
        .addAllReleasedBlocks(releasedBlocks.listBlocks())
        .setPlanCount(plans.size());
    plans.values().forEach(retained -> chunks.add(retained.encoded()));
  }

  /** Reads the plans from the start of {@code chunks}, and returns the remaining chunks. */
  public List<ByteSlice> readSnapshot(MetadataSnapshot snapshot, List<ByteSlice> chunks) {
    int planCount = snapshot.getPlanCount();
    if (planCount < 0 || planCount > chunks.size()) {
      throw new MalformedDataException(
          "snapshot has planCount=%d but chunkCount=%d after its header"
              .formatted(planCount, chunks.size()));
    }
    intentBatch = snapshot.getIntentBatch();
    replanCount = snapshot.getReplanCount();
    release = snapshot.getRelease();
    releasedBatch = getLeastBatch(release);
    snapshot
        .getOutputDigestsList()
        .forEach(digests -> digestsByBatch.put(digests.getBatch(), digests));
    snapshot.getPlannedBlocksList().forEach(plannedBlocks::addBlocks);
    snapshot.getReleasedBlocksList().forEach(releasedBlocks::addBlocks);
    chunks.subList(0, planCount).forEach(this::retainPlan);
    return chunks.subList(planCount, chunks.size());
  }

  /** Keeps the plan as a view of its encoding, so that a snapshot does not copy it. */
  private void retainPlan(ByteSlice encoded) {
    BatchPlan plan = ByteStrings.parseMessage(BatchPlan.parser(), encoded);
    long batch = plan.getManifest().getHeader().getBatch();
    long recordCount = plan.getManifest().getRecordCount() + plan.getManifest().getDuplicateCount();
    plans.put(
        batch, new RetainedPlan(plan, encoded, getCumulativeRecordCount(batch) + recordCount));
  }

  private long getCumulativeRecordCount(long batch) {
    Map.Entry<Long, RetainedPlan> entry = plans.floorEntry(Math.max(batch, releasedBatch));
    return entry == null ? 0 : entry.getValue().cumulativeRecordCount();
  }

  private static List<BatchPlan> listPlans(Map<Long, RetainedPlan> plans) {
    return plans.values().stream().map(RetainedPlan::plan).toList();
  }

  private static long getLeastBatch(Release release) {
    return release.getCheckpointBatchesList().stream().mapToLong(Long::longValue).min().orElse(0);
  }
}
