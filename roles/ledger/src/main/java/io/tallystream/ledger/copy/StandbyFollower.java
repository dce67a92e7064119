package io.tallystream.ledger.copy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.contract.WriteQueue;
import io.tallystream.ledger.read.QueryRouter;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.CopyPage;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StatePosition;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * While a shard is fenced as a copy, fetches the batches that its primary has published, one step
 * at a time. A copy that cannot continue from the primary's history is bootstrapped with one
 * version of the totals. Runs on the main event loop.
 */
public final class StandbyFollower {
  private static final int STATE_PAGE_LEVEL = 5;

  private final FeatureLevel featureLevel;
  private final WriteQueue writes;
  private final QueryRouter router;
  private final LongSupplier auditedBatch;
  private final Metrics.Metric copiedBatches;
  private final Metrics.Metric bootstraps;

  /** The epoch in which the running step started. A step of another epoch is abandoned. */
  private long epoch;

  private long stepNumber;
  private boolean busy;
  private boolean bootstrapped;

  /** Whether {@link #advanceCopy} was called during the running step. */
  private boolean advanceRequested;

  /** The view whose primary supplied every unpublished commit and bootstrap in the sink, or -1. */
  private long sourceViewNumber = -1;

  /** The version that is being bootstrapped. */
  private @Nullable CopyPage bootstrapHead;

  /** Only the write of a page advances {@code position}, which is 0 after the last one. */
  private record PageCursor(int partition, AtomicLong position) {}

  /** That of the partition whose bootstrap was fetched last. */
  private PageCursor cursor = new PageCursor(0, new AtomicLong());

  /** The stored pages of the state of the first partition without a bootstrap. */
  private record StagedState(List<RecordReference> records, StatePosition nextPosition) {
    static final StagedState EMPTY = new StagedState(List.of(), StatePosition.getDefaultInstance());

    StagedState appendPage(List<RecordReference> page, StatePosition position) {
      return position.getRecordIndex() == 0
          ? EMPTY
          : new StagedState(Stream.concat(records.stream(), page.stream()).toList(), position);
    }
  }

  /** Only the write of a page changes its value. */
  private AtomicReference<StagedState> stagedState = new AtomicReference<>(StagedState.EMPTY);

  /** {@code auditedBatch} supplies the last batch of this node's copy of the audit trail. */
  public StandbyFollower(
      NodeEnvironment environment,
      WriteQueue writes,
      QueryRouter router,
      LongSupplier auditedBatch) {
    Metrics metrics = environment.getMetrics();
    featureLevel = environment.getFeatureLevel();
    this.writes = writes;
    this.router = router;
    this.auditedBatch = auditedBatch;
    copiedBatches =
        metrics.getMetric("ledger_copied_batches_total", "Batches that standbys have stored.");
    bootstraps =
        metrics.getMetric(
            "ledger_copy_seeds_total",
            "Standbys that were bootstrapped with their primary's totals.");
  }

  /**
   * Keeps the primary from compacting the version that is being bootstrapped. Call it regularly.
   */
  public void pinBootstrap() {
    if (bootstrapHead != null && writes.getView().isFencedStandby()) {
      sendQuery(createQuery(ShardQuery.Kind.COPY_HEAD, bootstrapHead.getBatch()), result -> {});
    }
  }

  /**
   * Starts the next step if there is one. Call it regularly, and when the primary has published.
   */
  public void advanceCopy() {
    DurableShardState state = writes.getView();
    ShardStatus status = state.status();
    advanceRequested = busy && epoch == status.getEpoch();
    if (advanceRequested || !state.isFencedStandby()) {
      return;
    }
    busy = true;
    epoch = status.getEpoch();
    stepNumber++;
    long baseBatch = status.getRebuilding() ? -1 : status.getPublishedBatch();
    int nextIndex = status.getCommittedBatchesList().indexOf(baseBatch);
    if (status.getCommittedBatchesList().stream().allMatch(batch -> batch == baseBatch)
        && status.getConflict().isEmpty()) {
      if (sourceViewNumber != state.primary().getViewNumber() || !status.getRebuilding()) {
        bootstrapHead = null;
      }
      sourceViewNumber = state.primary().getViewNumber();
    }
    if (sourceViewNumber != state.primary().getViewNumber()) {
      discardCommits(status.getRebuilding());
    } else if (status.getRebuilding()) {
      advanceBootstrap(nextIndex);
    } else {
      fetchCommits(state, nextIndex);
    }
  }

  private void fetchCommits(DurableShardState state, int nextIndex) {
    ShardQuery.Builder query =
        createQuery(ShardQuery.Kind.COPY_COMMITS, state.status().getPublishedBatch() + 1)
            .setPosition(nextIndex)
            .setBootstrapped(bootstrapped)
            .setPreviousDigest(DurableShardState.computeDigest(state.outputHashes()));
    fetchResult(
        query,
        result ->
            submitWrite(
                (sink, token) -> {
                  CopyPage page = result.getCopyPage();
                  sink.commitStates(
                      token,
                      page.getCommitsList().stream()
                          .map(commit -> toCommit(commit, page.getBatch()))
                          .toList());
                  if (result.getNextPosition() == 0) {
                    sink.publishBatch(token, page.getBatch(), page.getPlanHash(), toManifest(page));
                    copiedBatches.increment();
                  }
                }));
  }

  /** {@code nextIndex} is the local index of the first partition without a bootstrap, or -1. */
  private void advanceBootstrap(int nextIndex) {
    CopyPage head = bootstrapHead;
    if (head == null) {
      fetchResult(
          createQuery(ShardQuery.Kind.COPY_HEAD, 0),
          result -> {
            bootstrapHead = result.getCopyPage();
            cursor = new PageCursor(0, new AtomicLong());
            stagedState = new AtomicReference<>(StagedState.EMPTY);
            finishStep(true);
          });
    } else if (cursor.position().get() != 0
        && (nextIndex < 0 || head.getCommits(nextIndex).getPartition() > cursor.partition())) {
      fetchFinalRows(head.getBatch(), cursor);
    } else if (nextIndex >= 0) {
      fetchState(toHead(head.getCommits(nextIndex), head.getBatch()));
    } else if (auditedBatch.getAsLong() >= head.getBatch()) {
      bootstrapped = true;
      // A bootstrapped sink lacks the batches from which a promoted copy would record this audit
      // trail.
      submitWrite(
          (sink, token) -> {
            sink.publishBatch(token, head.getBatch(), head.getPlanHash(), toManifest(head));
            bootstraps.increment();
          });
    } else {
      busy = false;
    }
  }

  private void fetchState(PartitionHead head) {
    AtomicReference<StagedState> progress = stagedState;
    StagedState staged = Objects.requireNonNull(progress.get());
    ShardQuery.Builder query =
        createQuery(ShardQuery.Kind.COPY_TOTALS, head.batch()).addPartitions(head.partition());
    if (featureLevel.getActiveLevel() >= STATE_PAGE_LEVEL) {
      query.setStatePosition(staged.nextPosition());
    }
    fetchResult(
        query,
        result -> {
          List<ByteSlice> records =
              result.getStateChunksList().stream().map(ByteStrings::toSlice).toList();
          if (result.hasNextStatePosition()) {
            submitWrite(
                (sink, token) ->
                    progress.set(
                        staged.appendPage(
                            sink.stageState(token, records), result.getNextStatePosition())));
            return;
          }
          cursor = new PageCursor(head.partition(), new AtomicLong(result.getNextPosition()));
          List<PackedRows> rows =
              result.getRowsList().stream().map(EncodedRowsCodec::toPacked).toList();
          submitWrite(
              (sink, token) -> {
                sink.bootstrapState(
                    token, head, new StateSink.PartitionImage(rows, staged.records(), records));
                progress.set(StagedState.EMPTY);
              });
        });
  }

  /** A page that a change of epoch makes the sink store twice changes no total. */
  private void fetchFinalRows(long batch, PageCursor page) {
    fetchResult(
        createQuery(ShardQuery.Kind.COPY_TOTALS, batch)
            .addPartitions(page.partition())
            .setPosition(page.position().get()),
        result -> {
          List<PackedRows> rows =
              result.getRowsList().stream().map(EncodedRowsCodec::toPacked).toList();
          submitWrite(
              (sink, token) -> {
                sink.restoreFinalRows(token, new TreeMap<>(Map.of(page.partition(), rows)));
                page.position().set(result.getNextPosition());
              });
        });
  }

  private void discardCommits(boolean rebuild) {
    sourceViewNumber = -1;
    bootstrapHead = null;
    submitWrite((sink, token) -> sink.discardCommits(token, rebuild));
  }

  private ShardQuery.Builder createQuery(ShardQuery.Kind kind, long batch) {
    DurableShardState state = writes.getView();
    return ShardQuery.newBuilder()
        .setKind(kind)
        .setBatch(batch)
        .setShardIndex(state.primary().getShardIndex())
        .setEpoch(state.status().getEpoch());
  }

  private void sendQuery(ShardQuery.Builder query, Consumer<ShardResult> onResult) {
    router.sendQueryTo(writes.getView().primary().getNode(), query.build(), onResult);
  }

  private void fetchResult(ShardQuery.Builder query, Consumer<ShardResult> onFound) {
    long number = stepNumber;
    sendQuery(
        query,
        result -> {
          if (number != stepNumber) {
            return;
          }
          boolean isUnsorted = result.getNextPosition() == StateSink.RETRY_POSITION;
          switch (isUnsorted ? ShardResult.Outcome.UNAVAILABLE : result.getOutcome()) {
            case FOUND -> onFound.accept(result);
            case GONE -> discardCommits(true);
            case UNAVAILABLE, UNRECOGNIZED -> finishStep(advanceRequested);
          }
        });
  }

  private void submitWrite(WriteQueue.StandbyWrite write) {
    long number = stepNumber;
    writes.submitStandbyWrite(
        epoch,
        write,
        () -> {
          if (number == stepNumber) {
            finishStep(true);
          }
        });
  }

  private void finishStep(boolean moreDue) {
    busy = false;
    if (moreDue) {
      advanceCopy();
    }
  }

  private static PartitionHead toHead(CopyPage.Commit commit, long batch) {
    return new PartitionHead(commit.getPartition(), batch, commit.getOutputHash());
  }

  private static StateCommit toCommit(CopyPage.Commit commit, long batch) {
    // A copy of the details, which the sink keeps in memory, does not retain the whole page.
    return new StateCommit(
        new Commit(
            new CommitSummary(
                toHead(commit, batch), ByteSlice.wrap(commit.getDetails().toByteArray())),
            EncodedRowsCodec.toPacked(commit.getRows()),
            EncodedRowsCodec.toPacked(commit.getFinalRows()),
            EncodedRowsCodec.toPacked(commit.getRejects())),
        ByteStrings.toSlice(commit.getStateChanges()),
        commit.getRowsOmitted());
  }

  /** Only the file sink has copies, and it keeps only the encoded manifest. */
  private static SinkManifest toManifest(CopyPage page) {
    return new SinkManifest(
        ByteStrings.toSlice(page.getManifest()), 0, PackedRows.EMPTY, 0, 0, 0, 0);
  }
}
