package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.HistoryMarks;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Discard;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobSampleStatus;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.OutputDigests;
import io.tallystream.protocol.proto.Publish;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes batches in order, and brings a shard that lost data back to the published batch. */
final class Publisher {
  private static final AlarmType AUDIT_TRAIL_MISSING =
      new AlarmType(
          "audit_trail_missing", "Start the nodes that held the data, on their original disks.");
  private static final Logger LOGGER = LoggerFactory.getLogger(Publisher.class);
  private static final long REQUEST_TIMEOUT_MILLIS = 500;
  private static final long DISCARD_DELAY_MILLIS = 5_000;

  /** A copy that lags by more published batches takes over through a replay of lineage. */
  private static final long MAX_KEPT_BATCHES = 8;

  /** Two discards have not helped by then. */
  private static final long JOB_STALL_MILLIS = 2 * DISCARD_DELAY_MILLIS;

  /** Ends the reseed of a shard that abandoned its totals before the first release. */
  private static final Manifest EMPTY_MANIFEST =
      Manifest.newBuilder()
          .setAcceptedRuns(new RunList().encodeRuns())
          .setExcludedRuns(new RunList().encodeRuns())
          .build();

  private final LeaderContext context;
  private final Metadata metadata;
  private final ShardRegistry shards;
  private final Timelines timelines;
  private final WorkerRegistry workers;
  private final SampleGate sampleGate = new SampleGate();
  private long publishedBatch;
  private long progressMillis;

  /** Like {@link #progressMillis}, but a discard does not reset it. */
  private long stallStartMillis;

  private boolean fencedAll;
  private boolean loggingIntent;

  Publisher(
      LeaderContext context, ShardRegistry shards, WorkerRegistry workers, Timelines timelines) {
    this.workers = workers;
    this.context = context;
    this.shards = shards;
    this.timelines = timelines;
    metadata = context.metadata;
    publishedBatch =
        Math.max(metadata.getIntentBatch() - 1, metadata.getLatestReleasedCheckpointBatch());
    recordProgress();
  }

  /** Returns the latest batch that every shard has published, even if one has lost it since. */
  long getPublishedBatch() {
    return publishedBatch;
  }

  /** Returns the batch after which workers keep their outputs, for a hot copy that takes over. */
  OptionalLong findCopiedBatch() {
    long copiedBatch = shards.getCopiedBatch();
    return copiedBatch == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(copiedBatch, publishedBatch - MAX_KEPT_BATCHES));
  }

  /** Returns how long the next batch has been both planned and next. */
  long getWaitMillis() {
    return context.getMonotonicMillis() - progressMillis;
  }

  /** Describes the stall, if the next batch is overdue during an alarm about the job. */
  Optional<String> findJobStall() {
    long stallMillis = context.getMonotonicMillis() - stallStartMillis;
    return context
        .alarms
        .findJobAlarm()
        .filter(alarm -> stallMillis >= JOB_STALL_MILLIS)
        .map(
            alarm ->
                "batch %d has been stalled for %d s: %s"
                    .formatted(publishedBatch + 1, stallMillis / 1000, alarm));
  }

  /** Returns whether every shard has been fenced in this epoch, and agreed with the log. */
  boolean hasFencedAll() {
    return fencedAll;
  }

  /** Returns whether every shard is reachable and has the published batch. */
  boolean isLedgerCaughtUp() {
    return shards.getShards().stream()
        .allMatch(
            shard ->
                shards.isReachable(shard)
                    && !shard.status.getReseeding()
                    && shard.status.getPublishedBatch() >= publishedBatch);
  }

  /** Returns whether every coordinator has archived the batches that cannot be recomputed. */
  boolean isFullyArchived() {
    return shards.getShards().stream()
        .allMatch(shard -> shard.status.getFullyArchivedBatch() >= metadata.getReleasedBatch());
  }

  /** Returns whether the commits that {@code shard} lacks cannot be recomputed from lineage. */
  boolean needsReseed(ShardView shard) {
    if (!shard.status.getReseeding()) {
      return shard.status.getPublishedBatch() < metadata.getLatestReleasedCheckpointBatch();
    }
    // A promoted copy can hold seeds that are later than the batch at which the reseed ends.
    if (shard.status.getLatestSeedBatch() > metadata.getLatestReleasedCheckpointBatch()) {
      return true;
    }
    // An old disk can hold the seeds of an earlier reseed, whose lineage has been released.
    return IntStream.range(0, context.cluster.partitionCount())
        .anyMatch(partition -> shards.getShard(partition) == shard && !shards.canResume(partition));
  }

  void advancePublication(Runnable onProgress) {
    if (publishedBatch == metadata.getPlannedBatch()) {
      recordProgress();
    }
    if (context.forks.isForked() || !shards.getShards().stream().allMatch(shard -> shard.fenced)) {
      return;
    }
    fencedAll = true;
    SampleGate.findMismatch(
            metadata.hasPlan(publishedBatch + 1)
                ? metadata.getHeader(publishedBatch + 1)
                : metadata.getLastHeader(),
            listSampleStatuses())
        .ifPresent(context.alarms::raiseAlarm);
    long leastBatch =
        shards.getShards().stream()
            .mapToLong(shard -> shard.status.getReseeding() ? 0 : shard.status.getPublishedBatch())
            .min()
            .orElseThrow();
    if (leastBatch > publishedBatch) {
      publishedBatch = leastBatch;
      recordProgress();
      timelines.recordStage(publishedBatch, Timelines.Stage.PUBLISHED);
    }
    boolean recovering = false;
    for (ShardView shard : shards.getShards()) {
      recovering |= recoverShard(shard);
    }
    if (!recovering && leastBatch < metadata.getPlannedBatch()) {
      publishBatch(leastBatch + 1, onProgress);
    }
  }

  private void recordProgress() {
    progressMillis = context.getMonotonicMillis();
    stallStartMillis = progressMillis;
  }

  /** Returns whether {@code shard} cannot take part in publishing yet. */
  private boolean recoverShard(ShardView shard) {
    if (hasReplacedCommits(shard) && !needsReseed(shard)) {
      discardCommits(shard, shard.status.getReseeding());
      return true;
    }
    if (!shard.status.getConflict().isEmpty()) {
      context.alarms.raiseAlarm(
          Alarms.CHECKSUM_CONFLICT,
          shard.name,
          "Two attempts produced different output, so the job is not deterministic or a worker's memory is faulty: "
              + shard.status.getConflict());
      if (getWaitMillis() > DISCARD_DELAY_MILLIS && !shard.status.hasNextTotals()) {
        discardCommits(shard, shard.status.getReseeding());
        progressMillis = context.getMonotonicMillis();
      }
    }
    if (needsReseed(shard)) {
      discardCommits(shard, true);
      return true;
    }
    if (shard.status.getReseeding()) {
      // Seeds come from checkpoints up to this batch, and the archive reaches at least as far.
      long batch = metadata.getLatestReleasedCheckpointBatch();
      if (shard.status.hasLongestArchiveBatch() && shard.status.getLongestArchiveBatch() < batch) {
        context.alarms.raiseAlarm(
            AUDIT_TRAIL_MISSING,
            shard.name,
            "%s cannot be rebuilt: the audit trail of batches %d to %d is missing on it and on every coordinator."
                .formatted(shard.name, shard.status.getLongestArchiveBatch() + 1, batch));
      }
      if ((batch == 0 || metadata.hasPlan(batch))
          && shard.status.getCommittedBatchesList().stream()
              .allMatch(committed -> committed >= batch)) {
        sendPublish(shard, batch, List.of());
      }
      return true;
    }
    return false;
  }

  /** A partition's commits are chained by their plans, so its last one stands for all. */
  private boolean hasReplacedCommits(ShardView shard) {
    return shard.status.getCommittedPlansList().stream()
        .anyMatch(
            commit ->
                metadata.hasPlan(commit.getBatch())
                    && !HistoryMarks.isCommitOfPlan(
                        commit.getPlanHash(), metadata.getHeader(commit.getBatch())));
  }

  private void publishBatch(long batch, Runnable onProgress) {
    List<ShardView> pending =
        shards.getShards().stream()
            .filter(shard -> shard.status.getPublishedBatch() < batch)
            .toList();
    if (!pending.stream().allMatch(shard -> shard.status.hasNextTotals())) {
      return;
    }
    timelines.recordStage(batch, Timelines.Stage.COMMITTED);
    // If a shard has published the batch, its totals were checked before and are no longer
    // reported.
    List<ControlTotals> totals =
        pending.size() < shards.getShards().size()
            ? List.of()
            : pending.stream().map(shard -> shard.status.getNextTotals()).toList();
    if (!totals.isEmpty() && !checkTotals(metadata.getPlan(batch).getManifest(), totals)) {
      if (getWaitMillis() > DISCARD_DELAY_MILLIS) {
        pending.forEach(shard -> discardCommits(shard, false));
        progressMillis = context.getMonotonicMillis();
      }
    } else if (batch <= metadata.getIntentBatch()) {
      pending.stream()
          .filter(shard -> checkDigest(shard, batch))
          .forEach(shard -> sendPublish(shard, batch, totals));
    } else if (!loggingIntent
        && sampleGate.admitBatch(
            metadata.getPlan(batch).getManifest(), listSampleStatuses(), getWaitMillis())) {
      loggingIntent = true;
      context.appendEntry(
          MetadataEntry.newBuilder()
              .setPublishIntent(batch)
              .setOutputDigests(collectDigests(batch))
              .setIntentPlanHash(metadata.getHeader(batch).getPlanHash()),
          () -> {
            loggingIntent = false;
            onProgress.run();
          });
    }
  }

  private List<JobSampleStatus> listSampleStatuses() {
    return workers.getWorkers().stream()
        .filter(worker -> worker.live)
        .map(worker -> worker.report.getJobSamples())
        .toList();
  }

  private OutputDigests.Builder collectDigests(long batch) {
    OutputDigests.Builder digests = OutputDigests.newBuilder().setBatch(batch);
    shards.getShards().forEach(shard -> digests.addDigests(shard.status.getNextDigest()));
    return digests;
  }

  /**
   * Returns whether {@code shard} has the outputs that were checked for the intent of {@code
   * batch}.
   */
  private boolean checkDigest(ShardView shard, long batch) {
    long digest = shard.status.getNextDigest();
    if (metadata.findOutputDigest(batch, shard.index).orElse(digest) == digest) {
      return true;
    }
    context.alarms.raiseAlarm(
        Alarms.CHECKSUM_CONFLICT,
        shard.name,
        "The output of batch %d on %s differs from the output that was published, so the job is not deterministic or a worker's memory is faulty."
            .formatted(batch, shard.name));
    if (getWaitMillis() > DISCARD_DELAY_MILLIS) {
      discardCommits(shard, false);
      progressMillis = context.getMonotonicMillis();
    }
    return false;
  }

  private boolean checkTotals(Manifest manifest, List<ControlTotals> totals) {
    long accountedCount =
        sumTotals(
            totals, total -> total.getProcessed() + total.getFiltered() + total.getRejected());
    long emittedCount = sumTotals(totals, ControlTotals::getEmittedRows);
    long consumedCount = sumTotals(totals, ControlTotals::getConsumedRows);
    long shuffleChecksum = sumTotals(totals, ControlTotals::getShuffleChecksum);
    if (accountedCount == manifest.getRecordCount()
        && emittedCount == consumedCount
        && shuffleChecksum == 0) {
      return true;
    }
    context.alarms.raiseAlarm(
        Alarms.CONTROL_TOTALS,
        "",
        "Batch %d is not published, because its outputs account for %d of %d records and consumed %d of %d shuffled rows, with shuffleChecksum=%d where 0 is expected; the job may not be deterministic."
            .formatted(
                manifest.getHeader().getBatch(),
                accountedCount,
                manifest.getRecordCount(),
                consumedCount,
                emittedCount,
                shuffleChecksum));
    return false;
  }

  private static long sumTotals(List<ControlTotals> totals, ToLongFunction<ControlTotals> field) {
    return totals.stream().mapToLong(field).sum();
  }

  private void sendPublish(ShardView shard, long batch, List<ControlTotals> totals) {
    if (startRequest(shard, batch)) {
      Publish.Builder publish =
          Publish.newBuilder()
              .setShardIndex(shard.index)
              .setEpoch(shards.getEpoch(shard))
              .setGeneration(shard.status.getGeneration())
              .setManifest(batch == 0 ? EMPTY_MANIFEST : metadata.getPlan(batch).getManifest())
              .addAllShardTotals(totals);
      metadata.findOutputDigest(batch, shard.index).ifPresent(publish::setOutputDigest);
      context.sendMessage(shard.name, Envelope.newBuilder().setPublish(publish));
    }
  }

  private void discardCommits(ShardView shard, boolean reseed) {
    if (startRequest(shard, 0)) {
      LOGGER.warn(
          "Discarding unpublished commits on {}: reseed={}, publishedBatch={}",
          shard.name,
          reseed,
          shard.status.getPublishedBatch());
      (reseed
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
                      .setEpoch(shards.getEpoch(shard))
                      .setGeneration(shard.status.getGeneration())
                      .setReseed(reseed)));
    }
  }

  /** Returns false if the same request was sent recently. */
  private boolean startRequest(ShardView shard, long batch) {
    long nowMillis = context.getMonotonicMillis();
    if (shard.requestedBatch == batch && nowMillis - shard.requestMillis < REQUEST_TIMEOUT_MILLIS) {
      return false;
    }
    shard.requestedBatch = batch;
    shard.requestMillis = nowMillis;
    return true;
  }
}
