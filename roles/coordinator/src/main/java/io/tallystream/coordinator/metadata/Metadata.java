package io.tallystream.coordinator.metadata;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.coordinator.time.BatchTimeRules;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.LookupTableState;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.OutputDigests;
import io.tallystream.protocol.proto.Release;
import io.tallystream.protocol.proto.Replan;
import io.tallystream.protocol.proto.WorkerFence;
import io.tallystream.protocol.time.StreamTimes;
import io.tallystream.runtime.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata log says: plans, the publish intent and the release. Leader and followers apply
 * the same entries.
 *
 * <p>The sequence index and the stream times change only in the work that {@link #prepareEntry}
 * returns, which may run on another thread. All else belongs to the caller's thread.
 */
public final class Metadata {
  private static final int FORMAT_VERSION = 4;
  private static final int SNAPSHOT_RUNS_PER_CHUNK = 1 << 16;
  private static final int MAX_HOLDER_CHANGE_BYTES = 4096;
  private static final int REMEMBERED_COMMAND_COUNT = 4096;

  /** A plan, its encoding, and the records of all retained plans up to and including it. */
  private record RetainedPlan(BatchPlan plan, ByteSlice encoded, long cumulativeRecordCount) {}

  /** The number of intervals in the sequence index, and the heap that they take. */
  public record IndexSize(long intervalCount, long byteCount) {}

  private final SequenceIndex sequenceIndex = new SequenceIndex();
  private final JobRegistry jobRegistry = new JobRegistry();
  private final HistoryChain history = new HistoryChain();
  private final StreamTimes streamTimes = new StreamTimes();
  private final SegmentBlocks plannedBlocks = new SegmentBlocks();
  private final SegmentBlocks releasedBlocks = new SegmentBlocks();
  private final ExcludedRecords excludedRecords = new ExcludedRecords(plannedBlocks);
  private final Map<String, Long> batchesByCommandId = new LinkedHashMap<>();

  /** Holds the last released plan too, whose manifest a reseeded shard may need. */
  private final TreeMap<Long, RetainedPlan> plans = new TreeMap<>();

  private Release release = Release.getDefaultInstance();
  private Membership membership = Membership.getDefaultInstance();
  private final TreeMap<Long, OutputDigests> digestsByBatch = new TreeMap<>();
  private LedgerView ledgerView = LedgerView.getDefaultInstance();
  private WorkerFence workerFence = WorkerFence.getDefaultInstance();
  private long idleExpiryTimeMillis;
  private long releasedBatch;
  private long intentBatch;
  private int replanCount;
  private IndexSize indexSize = new IndexSize(0, 0);

  /** Set from {@link #prepareEntry} until the allocation is applied. */
  private @Nullable PlanBuilder preparedPlan;

  /** The watermark for an allocation of release 0.1, which has no times. */
  private OptionalLong watermarkMillis = OptionalLong.empty();

  public static ByteSlice encodeEntry(MetadataEntry.Builder entry) {
    return ByteSlice.wrap(entry.setFormatVersion(FORMAT_VERSION).build().toByteArray());
  }

  /** Returns whether {@code encoded} changes the ledger's view. It parses no large entry. */
  public static boolean isHolderChange(ByteSlice encoded) {
    if (encoded.length() > MAX_HOLDER_CHANGE_BYTES) {
      return false;
    }
    MetadataEntry entry = ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
    return entry.hasShardHolder() || entry.hasLedgerProcess();
  }

  /**
   * Returns the slow part of applying an allocation, which must finish before {@link #applyEntry}.
   */
  public Optional<Runnable> prepareEntry(ByteSlice encoded) {
    MetadataEntry entry = ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
    checkVersion(entry.getFormatVersion());
    if (!entry.hasAllocation()
        || !history.isNextEntry(entry)
        || !isNextAllocation(entry.getAllocation())) {
      return Optional.empty();
    }
    PlanBuilder builder = new PlanBuilder(sequenceIndex, history, entry.getFormatVersion());
    preparedPlan = builder;
    return Optional.of(
        () -> indexAllocation(entry.getAllocation(), entry.getFormatVersion(), builder));
  }

  /**
   * Returns whether an allocation is being prepared, so that the index and times must not be read.
   */
  public boolean isPreparingAllocation() {
    return preparedPlan != null;
  }

  /** Applies an entry, and first prepares it if the caller has not. */
  public void applyEntry(ByteSlice encoded) {
    if (preparedPlan == null) {
      prepareEntry(encoded).ifPresent(Runnable::run);
    }
    MetadataEntry entry = ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
    if (!history.applyLink(entry)) {
      return;
    }
    switch (entry.getBodyCase()) {
      case ALLOCATION ->
          applyAllocation(entry.getAllocation(), entry.getFormatVersion(), computeHash(encoded));
      case REPLAN -> applyReplan(entry.getReplan(), computeHash(encoded));
      case PUBLISH_INTENT -> applyIntent(entry);
      case RELEASE -> applyRelease(entry.getRelease());
      case WORKER_CHANGE ->
          membership = Members.replaceMembers(membership, List.of(entry.getWorkerChange()));
      case MEMBERSHIP -> applyMembership(entry.getMembership());
      case WORKER_FENCE -> workerFence = entry.getWorkerFence();
      case IDLE_EXPIRY_TIME_MILLIS -> idleExpiryTimeMillis = entry.getIdleExpiryTimeMillis();
      case FORK_EVIDENCE -> history.applyEvidence(entry.getForkEvidence());
      case LEDGER_PROCESS ->
          ledgerView = LedgerViews.mergeProcess(ledgerView, entry.getLedgerProcess());
      case SHARD_HOLDER -> ledgerView = LedgerViews.mergeHolder(ledgerView, entry.getShardHolder());
      case FORK_RESOLUTION -> applyResolution(entry.getForkResolution());
      case HOLD_END -> history.endHold(entry.getHoldEnd());
      case BILLING_RESUMPTION -> history.resumeBilling(entry.getBillingResumption());
      case MISSING_IDS_SKIP ->
          history.skipMissingIds(
              entry.getMissingIdsSkip(), new HoldView(this).listReachedStages().size());

      case BODY_NOT_SET -> throw new MalformedDataException("metadata entry has no known body");
    }
  }

  /** Returns the latest plan's header, or a header of batch 0. */
  public BatchHeader getLastHeader() {
    return plans.isEmpty()
        ? BatchHeader.getDefaultInstance()
        : plans.lastEntry().getValue().plan().getManifest().getHeader();
  }

  /** Returns the latest logged expiry time. */
  public long getExpiryTimeMillis() {
    return Math.max(BatchTimeRules.getExpiryTimeMillis(getLastHeader()), idleExpiryTimeMillis);
  }

  public long getPlannedBatch() {
    return plans.isEmpty() ? 0 : plans.lastKey();
  }

  public Membership getMembership() {
    return membership;
  }

  public WorkerFence getWorkerFence() {
    return workerFence;
  }

  public LedgerView getLedgerView() {
    return ledgerView;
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

  public long getIntentBatch() {
    return intentBatch;
  }

  /** Returns how many replans have replaced plans. */
  public int getReplanCount() {
    return replanCount;
  }

  public long getReleasedBatch() {
    return releasedBatch;
  }

  /** Returns the batch of the checkpoint that the release names for {@code partition}, or 0. */
  public long getReleasedCheckpointBatch(int partition) {
    return releasedBatch == 0 ? 0 : release.getCheckpointBatches(partition);
  }

  /** Returns the latest batch of any checkpoint that the release names, or 0. */
  public long getLatestReleasedCheckpointBatch() {
    return releasedBatch == 0 ? 0 : Collections.max(release.getCheckpointBatchesList());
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

  /**
   * Returns the records, resends included, of the unreleased batches in (afterBatch, lastBatch].
   */
  public long countRecords(long afterBatch, long lastBatch) {
    return getCumulativeRecordCount(lastBatch) - getCumulativeRecordCount(afterBatch);
  }

  public HistoryChain getHistory() {
    return history;
  }

  public JobRegistry getJobRegistry() {
    return jobRegistry;
  }

  /**
   * Returns the job version of the next batch, if it has {@code commands}, none of them planned.
   */
  public JobVersion predictJobVersion(List<ControlCommand> commands) {
    return jobRegistry.predictVersion(
        commands,
        BatchHeader.newBuilder().setBatch(getPlannedBatch() + 1).setPlanVersion(FORMAT_VERSION));
  }

  public StreamTimes getStreamTimes() {
    checkNotPreparing();
    return streamTimes;
  }

  public SequenceIndex getSequenceIndex() {
    checkNotPreparing();
    return sequenceIndex;
  }

  public IndexSize getIndexSize() {
    return indexSize;
  }

  public ExcludedRecords getExcludedRecords() {
    return excludedRecords;
  }

  /**
   * Returns how many of {@code count} ids from {@code firstSequence} committed allocations have
   * accepted. It may wait for a preparation, so call it off the main loop.
   */
  public long countAcceptedIds(long siteId, long streamId, long firstSequence, long count) {
    synchronized (sequenceIndex) {
      return sequenceIndex.countIds(siteId, streamId, firstSequence, count);
    }
  }

  /** Returns the {@link HashedSites}. Call it off the main loop, as {@link #countAcceptedIds}. */
  public long[] listHashedSiteIds() {
    synchronized (sequenceIndex) {
      return sequenceIndex.getHashedSiteIds().toLongArray();
    }
  }

  public SegmentBlocks getPlannedBlocks() {
    return plannedBlocks;
  }

  public SegmentBlocks getReleasedBlocks() {
    return releasedBlocks;
  }

  /** Returns the batch of a recently planned command, or {@link JobCommands#REFUSED_BATCH}. */
  public OptionalLong findCommandBatch(String commandId) {
    Long batch = batchesByCommandId.get(commandId);
    return batch == null ? OptionalLong.empty() : OptionalLong.of(batch);
  }

  /** Returns the work that encodes the present state. It must precede the next preparation. */
  public Supplier<List<ByteSlice>> captureSnapshot() {
    MetadataSnapshot.Builder snapshot =
        MetadataSnapshot.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setIntentBatch(intentBatch)
            .setReplanCount(replanCount)
            .setRelease(release)
            .setHistory(history.toProto())
            .setMembership(membership)
            .setLedgerView(ledgerView)
            .setWorkerFence(workerFence)
            .setIdleExpiryTimeMillis(idleExpiryTimeMillis)
            .addAllOutputDigests(digestsByBatch.values())
            .addAllPlannedBlocks(plannedBlocks.listBlocks())
            .addAllReleasedBlocks(releasedBlocks.listBlocks())
            .setJobRegistry(jobRegistry.writeSnapshot())
            .setExclusions(excludedRecords.writeSnapshot())
            .setPlanCount(plans.size());
    watermarkMillis.ifPresent(snapshot::setWatermarkMillis);
    batchesByCommandId.forEach(
        (id, batch) ->
            snapshot.addPlannedCommands(
                MetadataSnapshot.PlannedCommand.newBuilder().setId(id).setBatch(batch)));
    List<ByteSlice> chunks = new ArrayList<>();
    plans.values().forEach(retained -> chunks.add(retained.encoded()));
    List<FrameRange> pending = new ArrayList<>(excludedRecords.getPending().getRanges());
    return () -> {
      snapshot.setStreamTimes(streamTimes.writeSnapshot());
      snapshot.addAllHashedSiteIds(sequenceIndex.getHashedSiteIds());
      snapshot.addAllIndexLayerCounts(sequenceIndex.getPackedIds().exportLayers(chunks));
      for (RunList page : sequenceIndex.exportIntervals(SNAPSHOT_RUNS_PER_CHUNK)) {
        chunks.add(ByteStrings.toSlice(page.encodeRuns()));
      }
      ExcludedRecords.encodePending(pending, chunks);
      chunks.add(0, ByteSlice.wrap(snapshot.build().toByteArray()));
      return chunks;
    };
  }

  public static Metadata readSnapshot(List<ByteSlice> chunks) {
    MetadataSnapshot snapshot = ByteStrings.parseMessage(MetadataSnapshot.parser(), chunks.get(0));
    checkVersion(snapshot.getFormatVersion());
    int planCount = snapshot.getPlanCount();
    if (planCount < 0 || planCount >= chunks.size()) {
      throw new MalformedDataException(
          "snapshot has planCount=%d but chunkCount=%d".formatted(planCount, chunks.size()));
    }
    Metadata metadata = new Metadata();
    metadata.intentBatch = snapshot.getIntentBatch();
    metadata.replanCount = snapshot.getReplanCount();
    metadata.jobRegistry.readSnapshot(snapshot.getJobRegistry());
    metadata.watermarkMillis =
        snapshot.hasWatermarkMillis()
            ? OptionalLong.of(snapshot.getWatermarkMillis())
            : OptionalLong.empty();
    metadata.streamTimes.readSnapshot(snapshot.getStreamTimes());
    metadata.sequenceIndex.getHashedSiteIds().addAll(snapshot.getHashedSiteIdsList());
    metadata.release = snapshot.getRelease();
    snapshot
        .getOutputDigestsList()
        .forEach(digests -> metadata.digestsByBatch.put(digests.getBatch(), digests));
    metadata.ledgerView = snapshot.getLedgerView();
    metadata.workerFence = snapshot.getWorkerFence();
    metadata.idleExpiryTimeMillis = snapshot.getIdleExpiryTimeMillis();
    metadata.membership = snapshot.getMembership();
    metadata.releasedBatch = getLeastBatch(snapshot.getRelease());
    snapshot.getPlannedBlocksList().forEach(metadata.plannedBlocks::addBlocks);
    snapshot.getReleasedBlocksList().forEach(metadata.releasedBlocks::addBlocks);
    snapshot
        .getPlannedCommandsList()
        .forEach(command -> metadata.batchesByCommandId.put(command.getId(), command.getBatch()));
    chunks.subList(1, 1 + planCount).forEach(metadata::retainPlan);
    Iterator<ByteSlice> indexPages =
        metadata
            .excludedRecords
            .readSnapshot(snapshot.getExclusions(), chunks.subList(1 + planCount, chunks.size()))
            .iterator();
    if (!snapshot.hasExclusions()) {
      metadata.excludedRecords.readVersion1Snapshot(
          snapshot.getReleasedBlocksList(), listPlans(metadata.plans));
    }
    metadata
        .sequenceIndex
        .getPackedIds()
        .importLayers(snapshot.getIndexLayerCountsList(), indexPages);
    while (indexPages.hasNext()) {
      metadata.sequenceIndex.importIntervals(
          RunList.decodeRuns(ByteStrings.wrapSlice(indexPages.next())));
    }
    metadata.history.readSnapshot(snapshot.getHistory(), metadata.getPlannedBatch());
    metadata.updateIndexSize();
    return metadata;
  }

  private boolean isNextAllocation(BatchAllocation allocation) {
    return allocation.getPreviousPlanHash() == getLastHeader().getPlanHash();
  }

  private void indexAllocation(BatchAllocation allocation, int formatVersion, PlanBuilder builder) {
    RunList rewindRuns;
    synchronized (sequenceIndex) {
      builder.planRanges(allocation);
      rewindRuns = builder.listRewindRuns();
      if (formatVersion > 1) {
        sequenceIndex.packIdsIfDue();
      }
    }
    if (allocation.hasTimes()) {
      streamTimes.addBatch(
          allocation.getCutTimeMillis(), allocation.getTimes(), builder.getAcceptedRuns());
      streamTimes.addResends(allocation.getCutTimeMillis(), allocation.getTimes(), rewindRuns);
    }
  }

  private void updateIndexSize() {
    indexSize = new IndexSize(sequenceIndex.getIntervalCount(), sequenceIndex.getRetainedBytes());
  }

  private void checkNotPreparing() {
    if (isPreparingAllocation()) {
      throw new IllegalStateException(
          "the cut of batch=%d is being prepared".formatted(getPlannedBatch() + 1));
    }
  }

  private void applyAllocation(BatchAllocation allocation, int formatVersion, long planHash) {
    PlanBuilder builder = preparedPlan;
    if (builder == null) {
      return;
    }
    preparedPlan = null;
    BatchHeader previous = getLastHeader();
    BatchHeader.Builder header =
        BatchHeader.newBuilder()
            .setBatch(previous.getBatch() + 1)
            .setCutTimeMillis(Math.max(previous.getCutTimeMillis(), allocation.getCutTimeMillis()))
            .setRangeCount(allocation.getRangesCount())
            .setPlanHash(planHash);
    if (formatVersion > 1) {
      header.setPlanVersion(formatVersion);
    }
    history.addBatch(header, previous.getPlanHash());
    if (allocation.hasTimes()) {
      header.setCutTimeMillis(allocation.getCutTimeMillis()).setTimes(allocation.getTimes());
      watermarkMillis =
          allocation.hasWatermarkMillis()
              ? OptionalLong.of(allocation.getWatermarkMillis())
              : OptionalLong.empty();
    }
    watermarkMillis.ifPresent(header::setWatermarkMillis);
    allocation.getCommandsList().forEach(command -> planCommand(command, header));
    jobRegistry.completeHeader(header);
    history.countCommands(header);

    retainPlan(
        ByteSlice.wrap(
            builder.buildPlan(allocation, header.build(), excludedRecords).toByteArray()));
    allocation.getRangesList().forEach(range -> plannedBlocks.addBlocks(range.getBlocks()));
    history.removeDeferredBlocks(plannedBlocks);
    history.removeAcceptedRuns(this);
    updateIndexSize();
    long eventTimeMillis = Math.min(builder.getMaxAcceptedEventTime(), header.getCutTimeMillis());
    if (!allocation.hasTimes() && eventTimeMillis > watermarkMillis.orElse(Long.MIN_VALUE)) {
      watermarkMillis = OptionalLong.of(eventTimeMillis);
    }
  }

  private void applyIntent(MetadataEntry entry) {
    long batch = entry.getPublishIntent();
    if (!entry.hasIntentPlanHash()
        || (hasPlan(batch) && getHeader(batch).getPlanHash() == entry.getIntentPlanHash())) {
      if (batch > intentBatch && entry.hasOutputDigests()) {
        digestsByBatch.put(batch, entry.getOutputDigests());
      }
      intentBatch = Math.max(intentBatch, batch);
    }
  }

  private void applyReplan(Replan replan, long entryHash) {
    long firstBatch = replan.getFirstBatch();
    if (firstBatch <= intentBatch
        || !hasPlan(firstBatch)
        || replan.getReplanCount() != replanCount) {
      return;
    }
    BatchHeader previous =
        firstBatch == 1 ? BatchHeader.getDefaultInstance() : getHeader(firstBatch - 1);
    List<BatchPlan> replaced = listPlans(plans.tailMap(firstBatch));
    if (replan.hasUpgrade()) {
      if (batchesByCommandId.containsKey(replan.getUpgrade().getId())) {
        return;
      }
      JobUpgrade upgrade = JobCommands.parseUpgrade(replan.getUpgrade());
      boolean accepted =
          Replanner.canApplyTables(
                  replaced,
                  upgrade,
                  previous.getLoadedTableNamesList(),
                  jobRegistry.listLoadedTables())
              && jobRegistry.applyUpgrade(upgrade, firstBatch);
      rememberCommand(replan.getUpgrade(), accepted, firstBatch);
      if (!accepted) {
        return;
      }
      List<String> loadedNames =
          jobRegistry.listLoadedTables().stream().map(LookupTableState::getTableName).toList();
      replaced = Replanner.replaceVersion(replaced, replan, upgrade, loadedNames);
    } else if (Replanner.hasQuarantinedRanges(replaced, replan)) {
      replaced = Replanner.addQuarantines(replaced, replan);
    } else {
      return;
    }
    plans.tailMap(firstBatch).clear();
    Replanner.chainHashes(replaced, entryHash, previous.getPlanHash())
        .forEach(plan -> retainPlan(ByteSlice.wrap(plan.toByteArray())));
    replanCount++;
  }

  private void planCommand(ControlCommand command, BatchHeader.Builder header) {
    if (batchesByCommandId.containsKey(command.getId())) {
      return;
    }
    rememberCommand(command, jobRegistry.planCommand(command, header), header.getBatch());
  }

  private void rememberCommand(ControlCommand command, boolean accepted, long batch) {
    batchesByCommandId.put(command.getId(), accepted ? batch : JobCommands.REFUSED_BATCH);
    if (batchesByCommandId.size() > REMEMBERED_COMMAND_COUNT) {
      batchesByCommandId.remove(batchesByCommandId.keySet().iterator().next());
    }
  }

  /** Keeps the plan as a view of its encoding, so that a snapshot does not copy it. */
  private void retainPlan(ByteSlice encoded) {
    BatchPlan plan = ByteStrings.parseMessage(BatchPlan.parser(), encoded);
    long batch = plan.getManifest().getHeader().getBatch();
    long recordCount = plan.getManifest().getRecordCount() + plan.getManifest().getDuplicateCount();
    plans.put(
        batch, new RetainedPlan(plan, encoded, getCumulativeRecordCount(batch) + recordCount));
  }

  private void applyResolution(ForkResolution resolution) {
    history.applyResolution(resolution);
    history.removeAcceptedRuns(this);
    resolution
        .getSupersededBlocksList()
        .forEach(blocks -> excludedRecords.releaseUnplannedBlocks(blocks, releasedBlocks));
  }

  private void applyMembership(Membership next) {
    if (next.getVersion() > membership.getVersion()) {
      membership = next;
    }
  }

  private void applyRelease(Release next) {
    // A release that was proposed before another one was applied must not name older checkpoints.
    for (int partition = 0; partition < next.getCheckpointBatchesCount(); partition++) {
      if (next.getCheckpointBatches(partition) < getReleasedCheckpointBatch(partition)) {
        return;
      }
    }
    long nextBatch = getLeastBatch(next);
    excludedRecords.releaseBlocks(
        listPlans(plans.subMap(releasedBatch, false, nextBatch, true)),
        listPlans(plans.tailMap(nextBatch, false)),
        releasedBlocks);
    plans.headMap(nextBatch).clear();
    digestsByBatch.headMap(nextBatch, true).clear();
    jobRegistry.retainJars(
        plans.values().stream()
            .map(retained -> retained.plan().getManifest().getHeader().getJobVersion().getJarHash())
            .toList());
    release = next;
    releasedBatch = nextBatch;
  }

  private long getCumulativeRecordCount(long batch) {
    Map.Entry<Long, RetainedPlan> entry = plans.floorEntry(Math.max(batch, releasedBatch));
    return entry == null ? 0 : entry.getValue().cumulativeRecordCount();
  }

  private static List<BatchPlan> listPlans(Map<Long, RetainedPlan> plans) {
    return plans.values().stream().map(RetainedPlan::plan).toList();
  }

  private static long computeHash(ByteSlice entry) {
    return ByteBuffer.wrap(Checksums.computeSha256(entry)).getLong();
  }

  private static long getLeastBatch(Release release) {
    return release.getCheckpointBatchesList().stream().mapToLong(Long::longValue).min().orElse(0);
  }

  private static void checkVersion(int version) {
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "metadata format version=%d, expected 1 to %d".formatted(version, FORMAT_VERSION));
    }
  }
}
