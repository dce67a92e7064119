package io.tallystream.coordinator.leader.commit;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.BatchTimings;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.PublicationProgress;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SplitRecords;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Discard;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobSampleStatus;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.OutputDigests;
import io.tallystream.protocol.proto.Publish;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the published batch, and sends the requests of {@link PublicationPolicy} to the ledger.
 */
public final class Publisher {

  private static final Logger LOGGER = LoggerFactory.getLogger(Publisher.class);

  /** A copy that lags by more published batches takes over through a replay of lineage. */
  private static final long MAX_KEPT_BATCHES = 8;

  /** Two discards have not helped by then. */
  private static final long JOB_STALL_MILLIS = 2 * PublicationPolicy.DISCARD_DELAY_MILLIS;

  /** Ends the rebuild of a shard that abandoned its totals before the first release. */
  private static final Manifest EMPTY_MANIFEST =
      Manifest.newBuilder()
          .setAcceptedRuns(new RunList().encodeRuns())
          .setExcludedRuns(new RunList().encodeRuns())
          .build();

  private final LeaderContext context;
  private final Metadata metadata;
  private final ClusterState state;
  private final SampleGate sampleGate = new SampleGate();
  private final Consumer<MetadataEntry.Builder> intentDecorator;
  private boolean loggingIntent;

  /** {@code intentDecorator} adds other features' fields to each publish intent. */
  public Publisher(
      LeaderContext context, ClusterState state, Consumer<MetadataEntry.Builder> intentDecorator) {
    this.intentDecorator = intentDecorator;
    this.context = context;
    this.state = state;
    metadata = context.metadata;
  }

  /** Returns the batch after which workers keep their outputs, for a standby that takes over. */
  public OptionalLong findStandbyBatch() {
    long standbyBatch = state.shards.getStandbyBatch();
    return standbyBatch == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(
            Math.max(standbyBatch, state.publication.getPublishedBatch() - MAX_KEPT_BATCHES));
  }

  /** Describes the stall, if the next batch is overdue during an alarm about the job. */
  public Optional<String> findJobStall() {
    long stallMillis = state.publication.getStallMillis(context.getMonotonicMillis());
    return context
        .alarms
        .findJobAlarm()
        .filter(alarm -> stallMillis >= JOB_STALL_MILLIS)
        .map(
            alarm ->
                "batch %d has been stalled for %d s: %s"
                    .formatted(
                        state.publication.getPublishedBatch() + 1, stallMillis / 1000, alarm));
  }

  /** Follows the shards' statuses, and returns whether they are all fenced in one timeline. */
  public boolean updateProgress(boolean forked) {
    long nowMillis = context.getMonotonicMillis();
    sampleGate.recordMatches(listSampleStatuses());
    PublicationProgress publication = state.publication;
    if (publication.getPublishedBatch() == metadata.getPlannedBatch()) {
      publication.recordProgress(nowMillis);
    }
    if (forked || !state.shards.getShards().stream().allMatch(shard -> shard.isFenced())) {
      return false;
    }
    long leastBatch = state.shards.getLeastPublishedBatch();
    if (leastBatch > publication.getPublishedBatch()) {
      state.timings.recordStage(leastBatch, BatchTimings.Stage.PUBLISHED, nowMillis);
    }
    publication.recordFencedShards(leastBatch, nowMillis);
    if (state.shards.hasAllCommits(leastBatch + 1)) {
      publication.recordCommit(leastBatch + 1, nowMillis);
      state.timings.recordStage(leastBatch + 1, BatchTimings.Stage.COMMITTED, nowMillis);
    }
    return true;
  }

  /** Raises the alarm of a worker whose sample of the next batch's job version differed. */
  public void reportSampleMismatch() {
    long nextBatch = state.publication.getPublishedBatch() + 1;
    SampleGate.findMismatch(
            metadata.hasPlan(nextBatch) ? metadata.getHeader(nextBatch) : metadata.getLastHeader(),
            listSampleStatuses())
        .ifPresent(
            alarm -> {
              context.alarms.raiseAlarm(alarm);
              state.publication.recordJobFailure(nextBatch);
            });
  }

  /** Logs the intent once the job's samples allow it; {@code onProgress} runs afterwards. */
  public void logIntent(long batch, Runnable onProgress) {
    long waitMillis = state.publication.getWaitMillis(context.getMonotonicMillis());
    if (!loggingIntent
        && sampleGate.admitBatch(
            metadata.getPlan(batch).getManifest(), listSampleStatuses(), waitMillis)) {
      loggingIntent = true;
      MetadataEntry.Builder intent =
          MetadataEntry.newBuilder()
              .setPublishIntent(batch)
              .setIntentPlanHash(metadata.getHeader(batch).getPlanHash());
      collectOutputs(
          batch,
          digests -> {
            intentDecorator.accept(intent);
            context.appendEntry(
                intent.setOutputDigests(digests),
                () -> {
                  loggingIntent = false;
                  onProgress.run();
                });
          });
    }
  }

  private List<JobSampleStatus> listSampleStatuses() {
    return state.workers.getWorkers().stream()
        .filter(worker -> worker.isLive())
        .map(worker -> worker.getReport().getJobSamples())
        .toList();
  }

  /** Describes the commits that the shards report now. Settling split records takes a thread. */
  private void collectOutputs(long batch, Consumer<OutputDigests.Builder> onCollected) {
    OutputDigests.Builder digests = OutputDigests.newBuilder().setBatch(batch);
    state
        .shards
        .getShards()
        .forEach(
            shard ->
                digests
                    .setRowDigest(
                        digests.getRowDigest() + shard.getStatus().getNextTotals().getRowDigest())
                    .addDigests(shard.getStatus().getNextDigest())
                    .addWinners(shard.getStatus().getNextWinners()));
    List<EncodedRows> parts =
        state.shards.getShards().stream()
            .flatMap(shard -> shard.getStatus().getNextSplitRecordsList().stream())
            .toList();
    if (parts.isEmpty()) {
      onCollected.accept(digests);
      return;
    }
    context
        .environment
        .getComputeExecutor()
        .submitTask(
            () -> SplitRecords.settleRecords(parts),
            outcomes ->
                context.schedule(0, () -> onCollected.accept(digests.setSplitOutcomes(outcomes))));
  }

  public void sendPublish(ShardView shard, long batch, List<ControlTotals> totals) {
    if (startRequest(shard, batch)) {
      Publish.Builder publish =
          Publish.newBuilder()
              .setShardIndex(shard.index)
              .setEpoch(shard.getEpoch(context.epoch))
              .setGeneration(shard.getStatus().getGeneration())
              .setManifest(
                  batch == 0
                      ? EMPTY_MANIFEST
                      : metadata.getPlans().getPublishedManifest(batch, shard.index))
              .setLogMark(context.committedLog.getEnd().getMark())
              .setFirstUnarchivedBatch(
                  state
                      .publication
                      .getArchiveLimits()
                      .getFirstUnarchivedBatch(
                          context.environment.getFeatureLevel().getActiveLevel()))
              .addAllShardTotals(totals);
      metadata.getPlans().findOutputDigest(batch, shard.index).ifPresent(publish::setOutputDigest);
      context.sendMessage(shard.name, Envelope.newBuilder().setPublish(publish));
    }
  }

  public void discardCommits(ShardView shard, boolean rebuild) {
    if (startRequest(shard, 0)) {
      LOGGER.warn(
          "Discarding unpublished commits on {}: reseed={}, publishedBatch={}",
          shard.name,
          rebuild,
          shard.getStatus().getPublishedBatch());
      (rebuild
              ? context.getMetric(
                  "ledger_reseed_requests_total",
                  "Requests to rebuild a ledger shard from checkpoints.")
              : context.getMetric(
                  "ledger_discard_requests_total",
                  "Requests to drop a shard's unpublished commits."))
          .increment();
      context.sendMessage(
          shard.name,
          Envelope.newBuilder()
              .setDiscard(
                  Discard.newBuilder()
                      .setShardIndex(shard.index)
                      .setEpoch(shard.getEpoch(context.epoch))
                      .setGeneration(shard.getStatus().getGeneration())
                      .setRebuild(rebuild)));
    }
  }

  /** Returns false if the same request was sent recently. */
  private boolean startRequest(ShardView shard, long batch) {
    long nowMillis = context.getMonotonicMillis();
    if (shard.getRequestedBatch() == batch
        && nowMillis - shard.getRequestMillis() < Timeouts.RETRY_MILLIS) {
      return false;
    }
    shard.recordRequest(batch, nowMillis);
    return true;
  }
}
