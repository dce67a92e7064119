package io.tallystream.coordinator.metadata;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.coordinator.metadata.archive.ArchiveState;
import io.tallystream.coordinator.metadata.disks.WorkerDiskState;
import io.tallystream.coordinator.metadata.ids.AcceptedIdState;
import io.tallystream.coordinator.metadata.ids.ReversedIds;
import io.tallystream.coordinator.metadata.ids.SequenceIndex;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.coordinator.metadata.jobs.PlannedCommands;
import io.tallystream.coordinator.metadata.membership.MembershipState;
import io.tallystream.coordinator.metadata.placement.PlacementState;
import io.tallystream.coordinator.metadata.plans.PlanState;
import io.tallystream.coordinator.metadata.plans.Replanner;
import io.tallystream.coordinator.metadata.resends.ExcludedRecords;
import io.tallystream.coordinator.metadata.sources.SourceRegistry;
import io.tallystream.coordinator.metadata.time.TimeState;
import io.tallystream.coordinator.metadata.timelines.TimelineState;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.JobCommands;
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
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.Replan;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.time.StreamTimes;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.FeatureLevel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state that the metadata log replicates, as a list of features. This class routes each entry
 * and each part of a snapshot to its feature, and orders the steps of the entries that change
 * several features. Leader and followers apply the same entries.
 *
 * <p>The sequence index and the stream times change only in the work that {@link #prepareEntry}
 * returns, which may run on another thread. All else belongs to the caller's thread.
 */
public final class Metadata {
  /** The highest feature level that changed the semantics of a batch. */
  private static final int MAX_PLAN_VERSION = 5;

  private final PlanState plans = new PlanState();
  private final AcceptedIdState ids = new AcceptedIdState();
  private final ExcludedRecords excludedRecords = new ExcludedRecords(plans.getPlannedBlocks());
  private final TimeState time = new TimeState();
  private final JobRegistry jobRegistry = new JobRegistry();
  private final PlannedCommands commands = new PlannedCommands();
  private final ReversedIds reversedIds = new ReversedIds();
  private final MembershipState members = new MembershipState();
  private final WorkerDiskState disks = new WorkerDiskState();
  private final ArchiveState archive = new ArchiveState(plans);
  private final PlacementState placement = new PlacementState();
  private final TimelineState timeline = new TimelineState();
  private final SourceRegistry sources = new SourceRegistry(ids::findLastSequences);

  /** Set from {@link #prepareEntry} until the allocation is applied. */
  private @Nullable PlanBuilder preparedPlan;

  /** Encodes {@code entry} in its format version, which defaults to the base level. */
  public static ByteSlice encodeEntry(MetadataEntry.Builder entry) {
    int version = Math.max(FeatureLevel.BASE_LEVEL, entry.getFormatVersion());
    return ByteSlice.wrap(entry.setFormatVersion(version).build().toByteArray());
  }

  /** Returns the version of new entries and snapshots, which follows the logged feature level. */
  public int getFormatVersion() {
    return Math.min(FeatureLevel.BUILD_LEVEL, Members.getFeatureLevel(getMembership()));
  }

  /**
   * Returns the slow part of applying an allocation, which must finish before {@link #applyEntry}.
   */
  public Optional<Runnable> prepareEntry(ByteSlice encoded) {
    MetadataEntry entry = ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
    checkVersion(entry.getFormatVersion());
    if (!entry.hasAllocation()
        || !timeline.isNextEntry(entry)
        || !isNextAllocation(entry.getAllocation())) {
      return Optional.empty();
    }
    PlanBuilder builder =
        new PlanBuilder(ids.getSequenceIndex(), timeline, sources, entry.getFormatVersion());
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
    if (!timeline.applyLink(entry)) {
      return;
    }
    sources.applyFormatVersion(entry.getFormatVersion());
    long previousIntentBatch = getIntentBatch();
    switch (entry.getBodyCase()) {
      case ALLOCATION ->
          applyAllocation(entry.getAllocation(), entry.getFormatVersion(), computeHash(encoded));
      case REPLAN -> applyReplan(entry.getReplan(), computeHash(encoded));
      case PUBLISH_INTENT -> plans.applyIntent(entry);
      case RELEASE -> plans.applyRelease(entry.getRelease()).ifPresent(this::releasePlans);
      case IDLE_EXPIRY_TIME_MILLIS -> time.applyIdleExpiryTime(entry);
      case WORKER_CHANGE -> {
        members.applyWorkerChange(entry.getWorkerChange());
        disks.forgetRemovedWorkers(getMembership());
      }
      case WORKER_DISKS -> disks.applyChange(entry.getWorkerDisks(), getMembership());
      case MEMBERSHIP -> members.applyMembership(entry.getMembership());
      case LEDGER_PROCESS -> placement.applyProcess(entry.getLedgerProcess());
      case SHARD_PRIMARY -> placement.applyPrimary(entry.getShardPrimary());
      case ARCHIVE_CHANGE -> archive.applyChange(entry.getArchiveChange(), getFormatVersion());
      case WORKER_FENCE -> {}
      case FORK_EVIDENCE -> timeline.applyEvidence(entry.getForkEvidence());
      case FORK_RESOLUTION -> applyResolution(entry.getForkResolution());
      case HOLD_END -> timeline.endHold(entry.getHoldEnd());
      case BILLING_RESUMPTION -> timeline.resumeBilling(entry.getBillingResumption());
      // ReplicatedMetadata applies the last two.
      case MISSING_IDS_SKIP, STAGED_PAGE, LOG_ADOPTION -> {}

      case BODY_NOT_SET -> throw new MalformedDataException("metadata entry has no known body");
    }
    archive.recordEntry(entry, encoded, previousIntentBatch);
  }

  public PlanState getPlans() {
    return plans;
  }

  public AcceptedIdState getIds() {
    return ids;
  }

  /** Returns the latest plan's header, or a header of batch 0. */
  public BatchHeader getLastHeader() {
    return plans.getLastHeader();
  }

  /** Returns the latest logged expiry time. */
  public long getExpiryTimeMillis() {
    return time.getExpiryTimeMillis(getLastHeader());
  }

  public long getKeyExpiryPauseMillis() {
    return time.getKeyExpiryPauseMillis(getLastHeader());
  }

  public long getPlannedBatch() {
    return plans.getPlannedBatch();
  }

  public Membership getMembership() {
    return members.getMembership();
  }

  public WorkerDiskState getWorkerDisks() {
    return disks;
  }

  public LedgerView getLedgerView() {
    return placement.getLedgerView();
  }

  public long getIntentBatch() {
    return plans.getIntentBatch();
  }

  public long getReleasedBatch() {
    return plans.getReleasedBatch();
  }

  public boolean hasPlan(long batch) {
    return plans.hasPlan(batch);
  }

  public BatchHeader getHeader(long batch) {
    return plans.getHeader(batch);
  }

  public BatchPlan getPlan(long batch) {
    return plans.getPlan(batch);
  }

  public TimelineState getTimeline() {
    return timeline;
  }

  public ReversedIds getReversedIds() {
    return reversedIds;
  }

  public SourceRegistry getSourceRegistry() {
    return sources;
  }

  public ArchiveState getArchive() {
    return archive;
  }

  public JobRegistry getJobRegistry() {
    return jobRegistry;
  }

  /**
   * Returns the job version of the next batch, if it has {@code commands}, none of them planned.
   */
  public JobVersion predictJobVersion(List<ControlCommand> commands) {
    return jobRegistry.predictVersion(
        commands.stream().filter(command -> !isBlockedClose(command)).toList(),
        BatchHeader.newBuilder()
            .setBatch(getPlannedBatch() + 1)
            .setPlanVersion(Math.min(MAX_PLAN_VERSION, getFormatVersion())));
  }

  public StreamTimes getStreamTimes() {
    checkNotPreparing();
    return time.getStreamTimes();
  }

  /** Unlike the other stream times, this one can be read while an allocation is prepared. */
  public long getMaxAcceptedEventTimeMillis() {
    return time.getStreamTimes().getMaxAcceptedEventTimeMillis();
  }

  public SequenceIndex getSequenceIndex() {
    checkNotPreparing();
    return ids.getSequenceIndex();
  }

  public ExcludedRecords getExcludedRecords() {
    return excludedRecords;
  }

  /** See {@link AcceptedIdState#countAcceptedIds}. */
  public long countAcceptedIds(long siteId, long streamId, long firstSequence, long count) {
    return ids.countAcceptedIds(siteId, streamId, firstSequence, count);
  }

  /** Returns the batch of a recently planned command, or {@link JobCommands#REFUSED_BATCH}. */
  public OptionalLong findCommandBatch(String commandId) {
    return commands.findCommandBatch(commandId);
  }

  /** Returns the work that encodes the present state. It must precede the next preparation. */
  public Supplier<List<ByteSlice>> captureSnapshot() {
    MetadataSnapshot.Builder snapshot =
        MetadataSnapshot.newBuilder().setFormatVersion(getFormatVersion());
    List<ByteSlice> chunks = new ArrayList<>();
    plans.writeSnapshot(snapshot, chunks);
    snapshot.setExclusions(excludedRecords.writeSnapshot());
    time.writeSnapshot(snapshot);
    List<ByteSlice> jarChunks = new ArrayList<>();
    snapshot.setJobRegistry(jobRegistry.writeSnapshot(getFormatVersion(), jarChunks));
    commands.writeSnapshot(snapshot);
    members.writeSnapshot(snapshot);
    disks.writeSnapshot(snapshot);
    placement.writeSnapshot(snapshot);
    timeline.writeSnapshot(snapshot);
    archive.writeSnapshot(snapshot);
    List<FrameRange> pending = new ArrayList<>(excludedRecords.getPending().getRanges());
    return () -> {
      time.writeStreamTimes(snapshot);
      ids.writeSnapshot(snapshot, chunks);
      ExcludedRecords.encodePending(pending, chunks);
      reversedIds.writeSnapshot(snapshot, chunks);
      snapshot.setSourceRegistry(sources.writeSnapshot(chunks));
      chunks.addAll(jarChunks);
      chunks.add(0, ByteSlice.wrap(snapshot.build().toByteArray()));
      return chunks;
    };
  }

  public static Metadata readSnapshot(List<ByteSlice> chunks) {
    MetadataSnapshot snapshot = ByteStrings.parseMessage(MetadataSnapshot.parser(), chunks.get(0));
    checkVersion(snapshot.getFormatVersion());
    Metadata metadata = new Metadata();
    metadata.readFeatures(snapshot, chunks.subList(1, chunks.size()));
    return metadata;
  }

  /**
   * {@code chunks} are the plans, the accepted ids, the pending resends, the reversed ids, the
   * sources and the JAR files.
   */
  private void readFeatures(MetadataSnapshot snapshot, List<ByteSlice> chunks) {
    List<ByteSlice> chunksBeforeJars = jobRegistry.readSnapshot(snapshot.getJobRegistry(), chunks);
    List<ByteSlice> leadingChunks =
        reversedIds.readSnapshot(
            snapshot, sources.readSnapshot(snapshot.getSourceRegistry(), chunksBeforeJars));
    List<ByteSlice> remainingChunks = plans.readSnapshot(snapshot, leadingChunks);
    sources.applyFormatVersion(snapshot.getFormatVersion());
    List<ByteSlice> idChunks =
        excludedRecords.readSnapshot(snapshot.getExclusions(), remainingChunks);
    if (!snapshot.hasExclusions()) {
      excludedRecords.readVersion1Snapshot(
          snapshot.getReleasedBlocksList(), plans.listPlansFrom(0));
    }
    ids.readSnapshot(snapshot, idChunks);
    time.readSnapshot(snapshot);
    commands.readSnapshot(snapshot);
    members.readSnapshot(snapshot);
    disks.readSnapshot(snapshot);
    placement.readSnapshot(snapshot);
    archive.readSnapshot(snapshot);
    timeline.readSnapshot(snapshot, getPlannedBatch());
  }

  private boolean isNextAllocation(BatchAllocation allocation) {
    return allocation.getPreviousPlanHash() == getLastHeader().getPlanHash();
  }

  private void indexAllocation(BatchAllocation allocation, int formatVersion, PlanBuilder builder) {
    SequenceIndex sequenceIndex = ids.getSequenceIndex();
    RunList rewindRuns;
    synchronized (sequenceIndex) {
      builder.planRanges(allocation);
      rewindRuns = builder.listRewindRuns();
      if (formatVersion > 1) {
        sequenceIndex.packIdsIfDue();
      }
    }
    time.addRuns(allocation, builder.getAcceptedRuns(), rewindRuns);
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
      header.setPlanVersion(Math.min(MAX_PLAN_VERSION, formatVersion));
    }
    timeline.addBatch(header, previous.getPlanHash());
    time.addBatch(allocation, header);
    sources.applyPublication(getIntentBatch() - 1);
    allocation.getCommandsList().forEach(command -> planCommand(command, header));
    jobRegistry.completeHeader(header);
    sources.findConsumedEventBatch().ifPresent(header::setConsumedEventBatch);

    plans.addPlan(allocation, builder.buildPlan(allocation, header.build(), excludedRecords));
    timeline.removeDeferredBlocks(plans.getPlannedBlocks());

    ids.updateIndexSize();
    time.finishBatch(allocation, header.getCutTimeMillis(), builder.getMaxAcceptedEventTime());
  }

  private void applyReplan(Replan replan, long entryHash) {
    if (!plans.canApplyReplan(replan)) {
      return;
    }
    long firstBatch = replan.getFirstBatch();
    List<BatchPlan> replaced = plans.listPlansFrom(firstBatch);
    if (replan.hasUpgrade()) {
      upgradePlans(replaced, replan)
          .ifPresent(upgraded -> plans.replacePlans(firstBatch, upgraded, entryHash));
    } else if (Replanner.hasQuarantinedRanges(replaced, replan)) {
      plans.replacePlans(firstBatch, Replanner.addQuarantines(replaced, replan), entryHash);
    }
  }

  /** Applies the upgrade of {@code replan}. Returns nothing if it is a repetition or is refused. */
  private Optional<List<BatchPlan>> upgradePlans(List<BatchPlan> replaced, Replan replan) {
    if (commands.containsCommand(replan.getUpgrade())) {
      return Optional.empty();
    }
    long firstBatch = replan.getFirstBatch();
    JobUpgrade upgrade = JobCommands.parseUpgrade(replan.getUpgrade());
    boolean accepted =
        Replanner.canApplyTables(
                replaced,
                upgrade,
                plans.getPreviousHeader(firstBatch).getLoadedTableNamesList(),
                jobRegistry.listLoadedTables())
            && jobRegistry.applyUpgrade(upgrade, firstBatch);
    commands.addCommand(replan.getUpgrade(), accepted, firstBatch);
    if (!accepted) {
      return Optional.empty();
    }
    List<String> loadedNames =
        jobRegistry.listLoadedTables().stream().map(LookupTableState::getTableName).toList();
    return Optional.of(Replanner.replaceVersion(replaced, replan, upgrade, loadedNames));
  }

  private void planCommand(ControlCommand command, BatchHeader.Builder header) {
    if (commands.containsCommand(command)) {
      return;
    }
    boolean accepted =
        SourceCommands.isUpdate(command)
            ? applySourceUpdate(SourceCommands.parseUpdate(command), header.getBatch())
            : !isBlockedClose(command)
                && jobRegistry.planCommand(reversedIds.planCommand(command, header), header);
    commands.addCommand(command, accepted, header.getBatch());
  }

  private boolean applySourceUpdate(SourceUpdate update, long batch) {
    return (!update.hasExpectedJobVersion()
            || update.getExpectedJobVersion() == jobRegistry.getVersion().getNumber())
        && sources.applyUpdate(update, batch);
  }

  /** A replacement may have started since the close was submitted. */
  private boolean isBlockedClose(ControlCommand command) {
    return JobCommands.closesPeriod(command) && !sources.listUnfinishedReplacements().isEmpty();
  }

  private void applyResolution(ForkResolution resolution) {
    timeline.applyResolution(resolution);

    resolution
        .getSupersededBlocksList()
        .forEach(
            blocks -> excludedRecords.releaseUnplannedBlocks(blocks, plans.getReleasedBlocks()));
  }

  private void releasePlans(List<BatchPlan> released) {
    excludedRecords.releaseBlocks(
        released, plans.listPlansFrom(getReleasedBatch() + 1), plans.getReleasedBlocks());
    jobRegistry.retainJars(
        plans.listPlansFrom(0).stream()
            .map(plan -> plan.getManifest().getHeader().getJobVersion().getJarHash())
            .toList());
  }

  private static long computeHash(ByteSlice entry) {
    return ByteBuffer.wrap(Checksums.computeSha256(entry)).getLong();
  }

  private static void checkVersion(int version) {
    if (version < 1 || version > FeatureLevel.BUILD_LEVEL) {
      throw new MalformedDataException(
          "metadata format version=%d, expected 1 to %d"
              .formatted(version, FeatureLevel.BUILD_LEVEL));
    }
  }
}
