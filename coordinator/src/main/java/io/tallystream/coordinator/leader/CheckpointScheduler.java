package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.CheckpointOrder;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Release;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Orders checkpoints at an even pace, oldest first, and releases the batches that they cover. */
final class CheckpointScheduler {
  static final AlarmType RELEASE_STALLED =
      new AlarmType("release_stalled", "See \"A disk or a link is slow\" in the runbook.");

  private static final long INTERVAL_MILLIS = 250;
  private static final long RELEASE_GRACE_MILLIS = 20_000;
  private static final long RELEASE_INTERVAL_MILLIS = 1_000;

  /** How long an ordered checkpoint may take to appear in inventories. */
  private static final long ORDER_TIMEOUT_MILLIS = 3_000;

  /** At this log usage on any worker, checkpoints run {@link #PRESSURE_FACTOR} times as often. */
  private static final int PRESSURE_PERCENT = 60;

  private static final int PRESSURE_FACTOR = 8;

  /** A full log refuses input, so nothing is more urgent than the next release. */
  private static final int FULL_LOG_FACTOR = 32;

  private final LeaderContext context;
  private final Metadata metadata;
  private final WorkerRegistry workers;
  private final CheckpointDirectory checkpoints;
  private final ShardRegistry shards;
  private final Publisher publisher;
  private final AttemptTable attempts;
  private final long[] orderMillis;

  /** The number of checkpoints that the pace allows now. */
  private double credit;

  private long creditedBatch;
  private long lastRunMillis;
  private long lastReleaseMillis;
  private long lastReleasedBatch;
  private long releaseProgressMillis;
  private boolean releasing;

  CheckpointScheduler(
      LeaderContext context,
      WorkerRegistry workers,
      CheckpointDirectory checkpoints,
      ShardRegistry shards,
      Publisher publisher,
      AttemptTable attempts) {
    this.context = context;
    this.workers = workers;
    this.checkpoints = checkpoints;
    this.shards = shards;
    this.publisher = publisher;
    this.attempts = attempts;
    metadata = context.metadata;
    orderMillis = new long[context.cluster.partitionCount()];
    Arrays.fill(orderMillis, Long.MIN_VALUE / 2);
    lastRunMillis = context.getMonotonicMillis();
    releaseProgressMillis = lastRunMillis;
    creditedBatch = publisher.getPublishedBatch();
  }

  void checkpointIfDue() {
    long nowMillis = context.getMonotonicMillis();
    long elapsedMillis = nowMillis - lastRunMillis;
    if (elapsedMillis < INTERVAL_MILLIS) {
      return;
    }
    lastRunMillis = nowMillis;
    int copyCount = workers.getAchievableCopyCount();
    checkReleaseProgress(copyCount, nowMillis);
    if (copyCount >= context.cluster.getDurableDomainCount() && publisher.isLedgerCaughtUp()) {
      addCredit(elapsedMillis);
      orderCheckpoints(copyCount, nowMillis);
      releaseBatches(copyCount, nowMillis);
    }
  }

  /** Orders a checkpoint of {@code attempt} whose holders include {@code requiredHolders}. */
  void orderCheckpoint(Attempt attempt, List<WorkerView> requiredHolders) {
    List<WorkerView> holders = new ArrayList<>(requiredHolders);
    if (attempt.worker.isEligible()) {
      holders.add(attempt.worker);
    }
    holders.addAll(
        workers.chooseAdditionalHolders(holders, ClusterSpec.TARGET_COPY_COUNT, attempt.partition));
    attempt.worker.nextPoll.addCheckpointOrders(
        CheckpointOrder.newBuilder()
            .setPartition(attempt.partition)
            .addAllHolders(holders.stream().map(holder -> holder.name).toList()));
    orderMillis[attempt.partition] = context.getMonotonicMillis();
  }

  /** Returns whether published batches have waited too long for a release. */
  boolean isReleaseOverdue() {
    return context.getMonotonicMillis() - releaseProgressMillis
        > 2 * context.getSetting(CoordinatorSettings.CHECKPOINT_INTERVAL) + RELEASE_GRACE_MILLIS;
  }

  private void checkReleaseProgress(int copyCount, long nowMillis) {
    if (metadata.getReleasedBatch() > lastReleasedBatch
        || metadata.getReleasedBatch() >= publisher.getPublishedBatch()) {
      lastReleasedBatch = metadata.getReleasedBatch();
      releaseProgressMillis = nowMillis;
      context.alarms.clearAlarm(RELEASE_STALLED, "");
    } else if (isReleaseOverdue()) {
      context.alarms.raiseAlarm(
          RELEASE_STALLED,
          "",
          "No batch has been released for %d s, so the workers' logs are filling: %s."
              .formatted((nowMillis - releaseProgressMillis) / 1_000, describeObstacle(copyCount)));
    }
  }

  private String describeObstacle(int copyCount) {
    if (copyCount < context.cluster.getDurableDomainCount()) {
      return "too few failure domains have a healthy worker";
    }
    for (int partition = 0;
        publisher.isLedgerCaughtUp() && partition < orderMillis.length;
        partition++) {
      if (checkpoints.findReplicatedBatch(partition, Long.MAX_VALUE, copyCount)
          <= lastReleasedBatch) {
        return "partition %d has no checkpoint after batch %d in %d failure domains"
            .formatted(partition, lastReleasedBatch, copyCount);
      }
    }
    return "the ledger has not archived batch %d".formatted(lastReleasedBatch + 1);
  }

  private void addCredit(long elapsedMillis) {
    double timeShare =
        (double) elapsedMillis / context.getSetting(CoordinatorSettings.CHECKPOINT_INTERVAL);
    double recordShare =
        (double) metadata.countRecords(creditedBatch, publisher.getPublishedBatch())
            / context.getSetting(CoordinatorSettings.CHECKPOINT_RECORDS);

    // Time is credited continuously and records once per batch, so a batch adds only its excess.
    double batchTimeShare =
        (double) (publisher.getPublishedBatch() - creditedBatch)
            * context.cluster.batchIntervalMillis()
            / context.getSetting(CoordinatorSettings.CHECKPOINT_INTERVAL);
    double maxRecordShare =
        batchTimeShare * context.getSetting(CoordinatorSettings.CHECKPOINT_MAX_SPEEDUP);
    double share =
        timeShare * getPressureFactor()
            + Math.max(0, Math.min(recordShare, maxRecordShare) - batchTimeShare);
    creditedBatch = publisher.getPublishedBatch();
    credit =
        Math.min(
            credit + share * orderMillis.length,
            Math.max(1, Math.max(share, 0.125) * orderMillis.length));
  }

  private int getPressureFactor() {
    int usagePercent =
        workers.getWorkers().stream()
            .filter(worker -> worker.live)
            .mapToInt(worker -> worker.report.getStorage().getLogUsagePercent())
            .max()
            .orElse(0);
    if (usagePercent >= 100) {
      return FULL_LOG_FACTOR;
    }
    return usagePercent >= PRESSURE_PERCENT ? PRESSURE_FACTOR : 1;
  }

  private void orderCheckpoints(int copyCount, long nowMillis) {
    long publishedBatch = publisher.getPublishedBatch();
    long timeoutMillis =
        Math.min(ORDER_TIMEOUT_MILLIS, context.getSetting(CoordinatorSettings.CHECKPOINT_INTERVAL));
    List<Integer> oldestFirst =
        IntStream.range(0, orderMillis.length)
            .boxed()
            .sorted(Comparator.comparingLong(partition -> orderMillis[partition]))
            .toList();
    List<Integer> due = new ArrayList<>();
    long[] replicatedBatches = new long[orderMillis.length];
    for (int partition : oldestFirst) {
      replicatedBatches[partition] =
          checkpoints.findReplicatedBatch(partition, Long.MAX_VALUE, copyCount);
      if (replicatedBatches[partition] < publishedBatch
          && nowMillis - orderMillis[partition] >= timeoutMillis) {
        due.add(partition);
      }
    }
    // Repair covers a released checkpoint, so an absent holder does not make it older than it is.
    due.sort(
        Comparator.comparingLong(
            partition ->
                Math.max(
                    replicatedBatches[partition], metadata.getReleasedCheckpointBatch(partition))));
    if (due.isEmpty()) {
      credit = Math.min(credit, 1);
    }
    for (int index = 0; index < due.size() && credit >= 1; index++) {
      attempts.getAttempts(due.get(index)).stream()
          // Its last full report may predate the published batch.
          .filter(attempt -> attempt.hasApplied(publishedBatch - 1))
          .findFirst()
          .filter(attempt -> !attempt.progress.getCheckpointing())
          .ifPresent(
              attempt -> {
                orderCheckpoint(attempt, List.of());
                credit--;
              });
    }
  }

  private void releaseBatches(int copyCount, long nowMillis) {
    if (releasing || nowMillis - lastReleaseMillis < RELEASE_INTERVAL_MILLIS) {
      return;
    }
    lastReleaseMillis = nowMillis;
    long maxBatch =
        Math.min(
            Math.min(publisher.getPublishedBatch(), shards.getCopiedBatch()),
            shards.getShards().stream()
                .mapToLong(shard -> shard.status.getArchivedBatch())
                .min()
                .orElseThrow());
    Release.Builder release = Release.newBuilder();
    boolean advanced = false;
    for (int partition = 0; partition < orderMillis.length; partition++) {
      long namedBatch = metadata.getReleasedCheckpointBatch(partition);
      long batch =
          Math.max(namedBatch, checkpoints.findReplicatedBatch(partition, maxBatch, copyCount));
      if (batch == 0) {
        return;
      }
      advanced |= batch > namedBatch;
      release.addCheckpointBatches(batch);
    }
    if (advanced) {
      releasing = true;
      context.getMetric("releases_total", "Releases that this node proposed.").increment();
      context.appendEntry(MetadataEntry.newBuilder().setRelease(release), () -> releasing = false);
    }
  }
}
