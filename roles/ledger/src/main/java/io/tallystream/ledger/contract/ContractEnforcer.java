package io.tallystream.ledger.contract;

import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_CHECKSUM_CONFLICT;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_COMMITTED;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_DUPLICATE;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_RETRY;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_STALE_EPOCH;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.SinkState;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.audit.ControlTotalsCheck;
import io.tallystream.ledger.audit.DamagedItemException;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.ManifestCheck;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BootstrapRequest;
import io.tallystream.protocol.proto.CommitRequest;
import io.tallystream.protocol.proto.CommitResponse;
import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.CommittedPlan;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Discard;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.Publish;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.SplitOutcomes;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides every write of one shard, and passes the accepted ones to the sink. All calls block and
 * come from one thread. Results may be revealed only after {@link #flushCommits}; after an
 * exception, the instance is discarded.
 */
public final class ContractEnforcer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContractEnforcer.class);

  /** Bounds the unpublished commits of one partition. */
  private static final int MAX_UNPUBLISHED_BATCHES = 1024;

  private record PlanKey(long batch, long planHash) {}

  private final SinkSpec spec;
  private final Sink sink;
  private final AuditStore audit;
  private final ConflictFile conflictFile;

  /** The view in which the last rebuild or bootstrap ended, and so cut off the row history. */
  private final AdvisoryFile<ShardPrimary> bootstrapViewFile;

  private final ContractMetrics metrics;
  private final long startNonce;
  private final IntFunction<RowValidator> validators;
  private final BootstrapAssembler bootstraps = new BootstrapAssembler();
  private final List<StateCommit> bufferedCommits = new ArrayList<>();
  private List<PartitionChain> chains = List.of();

  // Every group of writes ends with a view, but only a new base changes these two.
  private @Nullable List<Long> baseHashes;
  private @Nullable NextBatch nextBatch;

  private WriteToken token = new WriteToken(0, 0);
  private long publishedBatch;
  private long publishedPlanHash;
  private @Nullable TimelineMark publishedMark;
  private boolean rebuilding;
  private boolean confirmed;
  private boolean renewalDue;
  private String conflict = "";
  private long conflictBatch;

  /** The latest batch whose outputs differed. A job version that starts later ends the conflict. */
  private long differingBatch;

  /** The job version of the published batch; the maximum until this start has published one. */
  private long jobVersionNumber = Long.MAX_VALUE;

  /** The leader that fenced this start of the shard; empty until one has, and at a fork. */
  private String leader = "";

  /** The view of the last fence, and whether it made this node a standby. */
  private ShardPrimary primary = ShardPrimary.getDefaultInstance();

  private boolean copy;

  /** No reader has seen a later batch, so reads resume once it is published. */
  private long requiredBatch;

  public ContractEnforcer(
      SinkSpec spec,
      Sink sink,
      AuditStore audit,
      Disk disk,
      ContractMetrics metrics,
      long startNonce)
      throws IOException {
    this.spec = spec;
    this.sink = sink;
    this.audit = audit;
    conflictFile = new ConflictFile(disk, spec.shardIndex());
    bootstrapViewFile =
        new AdvisoryFile<>(disk, "seed-view-" + spec.shardIndex(), ShardPrimary.parser());
    this.metrics = metrics;
    this.startNonce = startNonce;
    validators = spec.mapStages(RowValidator::new);
    loadState();
  }

  public void handleFence(String sender, Fence fence) throws IOException {
    if (fence.getForked() && fence.getStartNonce() == startNonce) {
      leader = "";
      return;
    }
    if (countIfStale(fence.getEpoch()) || fence.getStartNonce() != startNonce) {
      return;
    }
    if (token.epoch() < fence.getDiscardBeforeEpoch()) {
      discardCommits(fence.getRebuild());
      leader = "";
      requiredBatch = 0;
    }
    if (fence.getEpoch() > token.epoch()) {
      flushCommits();
      sink.raiseEpoch(fence.getEpoch());
      token = new WriteToken(fence.getEpoch(), token.generation());
    }
    if (leader.isEmpty() || fence.getPrimary().getViewNumber() != primary.getViewNumber()) {
      enterView(fence);
    }
    leader = fence.getAuditTruncationsCount() == 0 ? sender : "";
    renewalDue = true;
    conflictFile.storeIfLater(fence.getPublishedConflict());
  }

  /** Handles the first fence of a start or of a view, after the sink has stored its epoch. */
  private void enterView(Fence fence) throws IOException {
    requiredBatch = Math.max(requiredBatch, fence.getLoggedBatch());
    primary = fence.getPrimary();
    copy = fence.getRole() != Fence.Role.PRIMARY;
    if (!copy && primary.getViewNumber() > 0) {
      // The former primary could write to a shared sink until its epoch was raised.
      flushCommits();
      loadState();
    }
  }

  /** Stores the epoch again, unless the sink is shared and so as slow for every node. */
  void probeDisk() throws IOException {
    if (sink instanceof StateSink) {
      sink.raiseEpoch(token.epoch());
    }
  }

  void writeCopy(long epoch, WriteQueue.StandbyWrite write) throws IOException {
    if (copy && !leader.isEmpty() && epoch == token.epoch() && sink instanceof StateSink states) {
      write.writeCopy(states, token);
      conflict = "";
      bootstraps.clear();
      boolean wasRebuilding = rebuilding;
      loadState();
      if (wasRebuilding && !rebuilding) {
        bootstrapViewFile.storeMessage(primary);
      }
    }
  }

  public CommitResponse handleCommits(CommitRequest request) {
    CommitResponse.Builder response = CommitResponse.newBuilder();
    for (PartitionCommit commit : request.getCommitsList()) {
      CommitStatus status = checkToken(request.getEpoch(), request.getGeneration());
      response.addResults(
          createResult(commit, status == COMMIT_STATUS_COMMITTED ? applyCommit(commit) : status));
    }
    if (sink instanceof StateSink states) {
      response.setMinOmittedRowCount(states.getMinOmittedRowCount());
    }
    return response.build();
  }

  /** Returns no result while the bootstrap is incomplete. */
  public CommitResponse handleBootstrap(BootstrapRequest request) throws IOException {
    CommitStatus status = checkToken(request.getEpoch(), request.getGeneration());
    Optional<CommitStatus> outcome =
        status == COMMIT_STATUS_COMMITTED ? applyBootstrap(request) : Optional.of(status);
    CommitResponse.Builder response = CommitResponse.newBuilder();
    outcome.ifPresent(value -> response.addResults(createResult(request, value)));
    return response.build();
  }

  public void handlePublish(Publish publish) throws IOException {
    BatchHeader header = publish.getManifest().getHeader();
    long batch = header.getBatch();
    if (checkToken(publish.getEpoch(), publish.getGeneration()) != COMMIT_STATUS_COMMITTED
        || !canPublish(batch)
        || !chains.stream().allMatch(chain -> chain.matchesPlan(header))
        || (publish.hasOutputDigest()
            && !rebuilding
            && publish.getOutputDigest() != getNextBatch().digest())
        || audit.hasOtherPlan(batch, header.getPlanHash())) {
      return;
    }
    try {
      ManifestCheck.checkManifest(publish.getManifest());
      if (!rebuilding) {
        ControlTotalsCheck.checkTotals(
            publish, getNextBatch().totals(), spec.shardIndex(), spec.shardCount());
      }
    } catch (MalformedDataException mismatch) {
      reportConflict("batch=%d: %s".formatted(batch, mismatch.getMessage()));
      return;
    }
    flushCommits();
    if (rebuilding) {
      try {
        new FinalRowRestorer(sink, token)
            .restoreRows(audit, batch, partition -> getChain(partition).getBaseBatch());
      } catch (DamagedItemException awaitingRepair) {
        return; // The leader repeats the publish.
      }
    }
    SinkManifest manifest = describeManifest(publish.getManifest());
    sink.publishBatch(token, batch, header.getPlanHash(), manifest);
    if (rebuilding) {
      LOGGER.info("Reseeded at batch {}", batch);
      metrics.reseeds().increment();
      bootstraps.clear();
      rebuilding = false;
      bootstrapViewFile.storeMessage(primary);
    } else {
      metrics.rejectedRecords().add(manifest.rejectedCount() + manifest.conflictCount());
    }
    if (header.getJobVersion().getNumber() > jobVersionNumber && differingBatch < batch) {
      conflict = "";
    }
    jobVersionNumber = header.getJobVersion().getNumber();
    chains.forEach(chain -> chain.publishCommits(batch));
    invalidateSummaries();
    publishedBatch = batch;
    publishedPlanHash = header.getPlanHash();
    publishedMark = TimelineMarks.createMark(header);
    metrics.publishedBatch().set(batch);
    storePublishedConflict();
    conflictFile.publishPending(batch, publishedPlanHash, publishedMark);
  }

  private void storePublishedConflict() {
    if (!conflict.isEmpty() && differingBatch <= publishedBatch) {
      conflictFile.storeIfLater(differingBatch, conflict, publishedMark);
    }
  }

  public void handleDiscard(Discard discard) throws IOException {
    if (checkToken(discard.getEpoch(), discard.getGeneration()) != COMMIT_STATUS_COMMITTED) {
      return;
    }
    requiredBatch = Math.max(requiredBatch, publishedBatch);
    discardCommits(discard.getRebuild());
  }

  private void discardCommits(boolean rebuild) throws IOException {
    LOGGER.warn("Discarding the commits after batch {}, reseed={}", publishedBatch, rebuild);
    flushCommits();
    sink.discardCommits(token, rebuild);
    conflict = "";
    differingBatch = 0;
    bootstraps.clear();
    metrics.discards().increment();
    loadState();
  }

  /** Makes all accepted commits durable in one write. */
  public void flushCommits() throws IOException {
    if (!bufferedCommits.isEmpty()) {
      if (sink instanceof StateSink states) {
        states.commitStates(token, List.copyOf(bufferedCommits));
      } else {
        for (StateCommit commit : bufferedCommits) {
          commit.verifyChecksum();
        }
        sink.commitPartitions(token, bufferedCommits.stream().map(StateCommit::commit).toList());
      }
      bufferedCommits.clear();
    }
  }

  /** Lets the sink's own readers read for as long as the shard's readers may. */
  void updateConfirmation(boolean readable) throws IOException {
    if (sink instanceof QueryableSink queryable) {
      if (readable != confirmed) {
        queryable.setConfirmed(token, readable);
      } else if (readable && renewalDue) {
        queryable.renewConfirmation(token);
      }
    }
    renewalDue = false;
    confirmed = readable;
  }

  public DurableShardState getView() {
    ShardStatus.Builder status =
        ShardStatus.newBuilder()
            .setStartNonce(startNonce)
            .setShardIndex(spec.shardIndex())
            .setCopy(copy)
            .setStoresState(sink instanceof StateSink)
            .setFenced(!leader.isEmpty())
            .setEpoch(token.epoch())
            .setGeneration(token.generation())
            .setPublishedBatch(publishedBatch)
            .setPublishedPlanHash(publishedPlanHash)
            .setRebuilding(rebuilding)
            .setConflict(conflict)
            .setConflictBatch(conflict.isEmpty() ? 0 : conflictBatch);
    conflictFile.findConflict().ifPresent(status::setPublishedConflict);
    bootstrapViewFile
        .findMessage()
        .ifPresent(view -> status.setBootstrapViewNumber(view.getViewNumber()));
    addCommittedBatches(status);
    if (rebuilding) {
      status.setLatestBootstrapBatch(
          chains.stream().mapToLong(PartitionChain::getBaseBatch).reduce(0, Math::max));
    }
    if (!rebuilding && canPublish(publishedBatch + 1)) {
      NextBatch next = getNextBatch();
      status.setNextTotals(next.totals()).setNextDigest(next.digest());
      if (status.getFenced() && !copy) {
        status.setNextWinners(next.winners()).addAllNextSplitRecords(next.splitRecords());
      }
    }
    return new DurableShardState(
        status.build(),
        leader,
        status.getFenced() && !copy && !rebuilding && publishedBatch >= requiredBatch,
        primary,
        listBaseHashes());
  }

  private void addCommittedBatches(ShardStatus.Builder status) {
    Set<PlanKey> plans = new LinkedHashSet<>();
    for (PartitionChain chain : chains) {
      long batch = chain.getLastBatch();
      status.addCommittedBatches(batch);
      if (batch > chain.getBaseBatch()) {
        plans.add(new PlanKey(batch, chain.getPlanHash(batch)));
      }
    }
    for (PlanKey plan : plans) {
      status.addCommittedPlans(
          CommittedPlan.newBuilder().setBatch(plan.batch()).setPlanHash(plan.planHash()));
    }
  }

  private List<Long> listBaseHashes() {
    if (baseHashes == null) {
      baseHashes = chains.stream().map(PartitionChain::getBaseHash).toList();
    }
    return baseHashes;
  }

  /** Requires a commit after the base of every chain. */
  private NextBatch getNextBatch() {
    if (nextBatch == null) {
      nextBatch = NextBatch.summarizeChains(chains);
    }
    return nextBatch;
  }

  /** Call it after any chain's base has changed. */
  private void invalidateSummaries() {
    baseHashes = null;
    nextBatch = null;
  }

  static CommitResult createResult(PartitionCommit commit, CommitStatus status) {
    return CommitResult.newBuilder()
        .setPartition(commit.getOutput().getPartition())
        .setBatch(commit.getOutput().getBatch())
        .setAttempt(commit.getAttempt())
        .setStatus(status)
        .build();
  }

  static CommitResult createResult(BootstrapRequest bootstrap, CommitStatus status) {
    return CommitResult.newBuilder()
        .setPartition(bootstrap.getPartition())
        .setBatch(bootstrap.getBatch())
        .setAttempt(bootstrap.getAttempt())
        .setStatus(status)
        .setBootstrap(true)
        .build();
  }

  private void loadState() throws IOException {
    SinkState state = sink.loadState();
    token = state.token();
    publishedBatch = state.publishedBatch();
    publishedPlanHash = state.publishedPlanHash();
    publishedMark = null;
    conflictFile.publishPending(publishedBatch, publishedPlanHash, publishedMark);
    rebuilding = state.reseeding();
    chains = spec.listPartitions().stream().map(partition -> new PartitionChain()).toList();
    state
        .heads()
        .forEach(
            head -> getChain(head.partition()).setBase(head, rebuilding ? 0 : publishedPlanHash));
    state
        .unpublishedCommits()
        .forEach(commit -> getChain(commit.head().partition()).addCommit(commit));
    invalidateSummaries();
    if (!copy) {
      metrics.publishedBatch().set(publishedBatch);
    }
  }

  private CommitStatus applyCommit(PartitionCommit request) {
    PartitionOutput output = request.getOutput();
    try {
      PartitionChain chain = findChain(output.getPartition(), output.getBatch(), 1);
      CommitStatus status = chain.classifyOutput(output);
      if (status == COMMIT_STATUS_CHECKSUM_CONFLICT) {
        // A wrong previous_hash shows that the outputs of the preceding batch differed.
        long comparedBatch = Math.min(output.getBatch(), chain.getLastBatch());
        if (comparedBatch > publishedBatch && output.getBatch() >= differingBatch) {
          conflictFile.storePending(comparedBatch, chain.getPlanHash(comparedBatch));
        } else if (comparedBatch <= publishedBatch && output.getBatch() > publishedBatch) {
          conflictFile.storeIfLater(
              comparedBatch,
              "batch=%d: output_hash differs from a later previous_hash".formatted(comparedBatch),
              publishedMark);
        }
        differingBatch = Math.max(differingBatch, output.getBatch());
        throw new MalformedDataException(
            output.getBatch() > chain.getLastBatch()
                ? "previous_hash differs from the committed predecessor's"
                : "output_hash differs from the first write's");
      }
      if (status == COMMIT_STATUS_DUPLICATE) {
        metrics.duplicates().increment();
        return status;
      }
      if (status == COMMIT_STATUS_RETRY
          || (!rebuilding && output.getBatch() > publishedBatch + MAX_UNPUBLISHED_BATCHES)) {
        metrics.retries().increment();
        return COMMIT_STATUS_RETRY;
      }
      StateCommit commit =
          validators
              .apply(request.getOutput().getPartition())
              .createStateCommit(token.epoch(), request);
      if (commit.rowsOmitted()) {
        checkStoresState();
      }
      chain.addCommit(commit.commit().summary());
      bufferedCommits.add(commit);
      metrics.committedRows().add(output.getRows().getRowCount() + output.getOmittedRowCount());
      return status;
    } catch (MalformedDataException invalid) {
      return reportConflict(
          "batch=%d, partition=%d, attempt=%d: %s"
              .formatted(
                  output.getBatch(),
                  output.getPartition(),
                  request.getAttempt(),
                  invalid.getMessage()));
    }
  }

  private Optional<CommitStatus> applyBootstrap(BootstrapRequest request) throws IOException {
    PartitionChain chain;
    PackedRows rows;
    try {
      chain = findChain(request.getPartition(), request.getBatch(), 0);
      if (chain.isBootstrapped()) {
        return Optional.of(COMMIT_STATUS_DUPLICATE);
      }
      if (request.getChunkIndex() < 0 || request.getChunkIndex() >= request.getChunkCount()) {
        throw new MalformedDataException(
            "chunk_index=%d must be below chunk_count=%d"
                .formatted(request.getChunkIndex(), request.getChunkCount()));
      }
      if (request.getStateChunksCount() > 0) {
        checkStoresState();
      }
      rows = validators.apply(request.getPartition()).checkRows(request.getRows());
    } catch (MalformedDataException invalid) {
      return Optional.of(
          reportConflict(
              "bootstrap of partition=%d: %s"
                  .formatted(request.getPartition(), invalid.getMessage())));
    }
    List<RecordReference> stagedState =
        sink instanceof StateSink states && !bootstraps.hasChunk(request)
            ? states.stageState(
                token, request.getStateChunksList().stream().map(ByteStrings::toSlice).toList())
            : List.of();
    Optional<StateSink.PartitionImage> image = bootstraps.addChunk(request, rows, stagedState);
    if (image.isEmpty()) {
      return Optional.empty();
    }
    PartitionHead head =
        new PartitionHead(request.getPartition(), request.getBatch(), request.getOutputHash());
    if (sink instanceof StateSink states) {
      states.bootstrapState(token, head, image.get());
    } else {
      sink.seedPartition(token, head, image.get().rows());
    }
    chain.setBase(head, 0);
    invalidateSummaries();
    metrics.bootstraps().increment();
    return Optional.of(COMMIT_STATUS_COMMITTED);
  }

  private void checkStoresState() {
    if (!(sink instanceof StateSink)) {
      throw new MalformedDataException("the sink needs rows, because it stores no state");
    }
  }

  private boolean canPublish(long batch) {
    // A rebuild ends only once the audit trail, with the final rows, is back from the audit
    // replica.
    boolean inOrder =
        rebuilding ? audit.getPosition().getBatch() >= batch : batch == publishedBatch + 1;
    return inOrder
        && chains.stream()
            .allMatch(
                chain ->
                    chain.isBootstrapped()
                        && chain.getBaseBatch() <= batch
                        && chain.getLastBatch() >= batch);
  }

  private SinkManifest describeManifest(Manifest manifest) {
    ControlTotals totals =
        rebuilding ? ControlTotals.getDefaultInstance() : getNextBatch().totals();
    return new SinkManifest(
        ByteSlice.wrap(manifest.toByteArray()),
        manifest.getHeader().getCutTimeMillis(),
        RunList.sliceRows(manifest.getAcceptedRuns()),
        manifest.getRecordCount(),
        manifest.getDuplicateCount(),
        totals.getConflicts(),
        totals.getRejected() + countRejectedSplitRecords(manifest));
  }

  /** The first shard counts the split records of all. */
  private long countRejectedSplitRecords(Manifest manifest) {
    return rebuilding || spec.shardIndex() > 0
        ? 0
        : manifest.getSplitOutcomes().getSitesList().stream()
            .mapToLong(SplitOutcomes.Site::getRejectedCount)
            .sum();
  }

  /** Returns COMMITTED if a request with this token may write. */
  private CommitStatus checkToken(long epoch, long generation) {
    if (countIfStale(epoch)) {
      return COMMIT_STATUS_STALE_EPOCH;
    }
    if (leader.isEmpty() || copy) {
      return COMMIT_STATUS_RETRY;
    }
    return token.equals(new WriteToken(epoch, generation))
        ? COMMIT_STATUS_COMMITTED
        : COMMIT_STATUS_STALE_EPOCH;
  }

  private boolean countIfStale(long epoch) {
    if (epoch < token.epoch()) {
      metrics.staleEpochs().increment();
    }
    return epoch < token.epoch();
  }

  private CommitStatus reportConflict(String description) {
    metrics.conflicts().increment();
    conflictBatch = publishedBatch + 1;
    if (conflict.isEmpty()) {
      LOGGER.error("Rejected a write: {}", description);
      conflict = description;
    }
    storePublishedConflict();
    return COMMIT_STATUS_CHECKSUM_CONFLICT;
  }

  private PartitionChain findChain(int partition, long batch, long minBatch) {
    if (!spec.ownsPartition(partition) || batch < minBatch || batch > Long.MAX_VALUE / 2) {
      throw new MalformedDataException(
          "shard %d stores no such partition or batch".formatted(spec.shardIndex()));
    }
    return getChain(partition);
  }

  private PartitionChain getChain(int partition) {
    return chains.get(spec.getLocalIndex(partition));
  }
}
