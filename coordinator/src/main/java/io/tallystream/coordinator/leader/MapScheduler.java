package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.coordinator.leader.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.BlockDirectory.SegmentView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.ReceivedRanges;
import io.tallystream.protocol.proto.RecordLookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Supplies every attempt with the map output of its next batches. A new batch and the replay of
 * lineage are the same operation, and attempts that need the same batch share one scan of it.
 */
final class MapScheduler {
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** The base timeout already grows with load, and its backoff alone could reach 24 s. */
  private static final long MAX_BACKOFF_MILLIS = 6_000;

  /** A mapper that reports queued tasks is slow rather than lost, so it gets this many timeouts. */
  private static final int BUSY_MAPPER_TIMEOUT_FACTOR = 3;

  /** Without spare capacity, a second task would only delay the first. */
  private static final int LOADED_MAPPER_TIMEOUT_FACTOR = 10;

  /** The latest launch of one batch. */
  private static final class Launch {
    /** By range index; null where no live worker held the range. */
    final @Nullable WorkerView[] mappers;

    long launchMillis;
    int retryCount;
    boolean relayed;

    /** The ranges that waiting workers have reported, summed over the workers. */
    long receivedCount;

    long progressMillis = Long.MIN_VALUE;

    Launch(int rangeCount) {
      mappers = new WorkerView[rangeCount];
    }
  }

  private final LeaderContext context;
  private final Metadata metadata;
  private final WorkerRegistry workers;
  private final BlockDirectory blocks;
  private final Timelines timelines;
  private final MapLauncher launcher;
  private final TreeMap<Long, Launch> launches = new TreeMap<>();

  MapScheduler(
      LeaderContext context, WorkerRegistry workers, BlockDirectory blocks, Timelines timelines) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.timelines = timelines;
    metadata = context.metadata;
    launcher = new MapLauncher(context, workers);
  }

  void scheduleMaps() {
    List<Attempt> attempts = new ArrayList<>();
    long leastAppliedBatch = metadata.getPlannedBatch();
    long leastMappedBatch = metadata.getPlannedBatch();
    for (WorkerView worker : workers.getWorkers()) {
      for (Attempt attempt : worker.attempts.values()) {
        if (!worker.live) {
          attempt.launchedBatch = attempt.getAppliedBatch();
        } else if (attempt.getAppliedBatch() >= metadata.getReleasedBatch()) {
          attempts.add(attempt);
          leastAppliedBatch = Math.min(leastAppliedBatch, attempt.getAppliedBatch());
          leastMappedBatch =
              Math.min(
                  leastMappedBatch,
                  attempt.getAppliedBatch() + (attempt.progress.getAwaitingInput() ? 0 : 1));
        }
      }
    }
    if (!attempts.isEmpty()) {
      timelines.recordStage(leastMappedBatch, Timelines.Stage.MAPPED);
      timelines.recordStage(leastAppliedBatch, Timelines.Stage.REDUCED);
    }
    launches.headMap(leastAppliedBatch, true).clear();
    for (WorkerView worker : workers.getWorkers()) {
      worker.leastAppliedBatch = leastAppliedBatch;
    }
    launches.forEach((batch, launch) -> retryMaps(batch, launch, attempts));
    launchNextBatches(attempts);
  }

  /** Forwards a worker's request for rejected records to a holder of their range. */
  void forwardLookup(WorkerView requester, RecordLookup lookup) {
    if (lookup.getBatch() > metadata.getReleasedBatch() && metadata.hasPlan(lookup.getBatch())) {
      BlockInterval range =
          metadata.getPlan(lookup.getBatch()).getRanges(lookup.getRangeIndex()).getBlocks();
      List<WorkerView> holders =
          blocks.getSegment(range).listLiveHolders(range.getStart(), range.getEnd());
      if (!holders.isEmpty()) {
        WorkerView holder = holders.get(context.environment.getRandom().nextInt(holders.size()));
        context.sendMessage(
            holder.name,
            Envelope.newBuilder()
                .setRecordLookup(lookup.toBuilder().setBlocks(range).setRequester(requester.name)));
      }
    }
  }

  private void launchNextBatches(List<Attempt> attempts) {
    long leastLaunchedBatch =
        attempts.stream()
            .mapToLong(attempt -> attempt.launchedBatch)
            .min()
            .orElse(metadata.getPlannedBatch());
    double windowRecords =
        (double) context.getSetting(CoordinatorSettings.REPLAY_WINDOW_RECORDS)
            * context.cluster.partitionCount();
    for (long batch = leastLaunchedBatch + 1; batch <= metadata.getPlannedBatch(); batch++) {
      List<Attempt> targets = new ArrayList<>();
      BitSet suppliedPartitions = new BitSet();
      BitSet deferredPartitions = new BitSet();
      for (Attempt attempt : attempts) {
        if (attempt.launchedBatch >= batch) {
          suppliedPartitions.set(attempt.partition);
        } else if (attempt.launchedBatch == batch - 1
            && (double) metadata.countRecords(attempt.getAppliedBatch(), batch - 1)
                    * attempt.worker.attempts.size()
                < windowRecords) {
          suppliedPartitions.set(attempt.partition);
          targets.add(attempt);
        } else {
          deferredPartitions.set(attempt.partition);
        }
      }
      deferredPartitions.andNot(suppliedPartitions);
      if (!deferredPartitions.isEmpty()) {
        // Publication waits for these partitions anyway, and a launch without them would cost
        // another scan of the whole batch; see journal/long-stalls.md.
        return;
      }
      for (Attempt target : targets) {
        target.launchedBatch = batch;
      }
      if (!targets.isEmpty()) {
        BatchPlan plan = metadata.getPlan(batch);
        Launch launch = launches.computeIfAbsent(batch, key -> new Launch(plan.getRangesCount()));
        BitSet ranges = new BitSet();
        ranges.set(0, plan.getRangesCount());
        launchRanges(plan, launch, ranges, targets, false);
      }
    }
  }

  /**
   * Launches again the ranges whose mapper has failed, and those that a reducer has awaited too
   * long.
   */
  private void retryMaps(long batch, Launch launch, List<Attempt> attempts) {
    BatchPlan plan = metadata.getPlan(batch);
    BitSet orphanedRanges = new BitSet();
    for (int rangeIndex = 0; rangeIndex < launch.mappers.length; rangeIndex++) {
      WorkerView mapper = launch.mappers[rangeIndex];
      if ((mapper == null
              || !mapper.live
              || mapper.livenessChangeMillis > launch.launchMillis
              || (mapper.isDegraded() && mapper.healthChangeMillis > launch.launchMillis))
          && chooseMapper(plan.getRanges(rangeIndex), null) != null) {
        orphanedRanges.set(rangeIndex);
      }
    }
    long elapsedMillis = measureSilenceMillis(batch, launch);
    long timeoutMillis = getRetryTimeoutMillis(launch);
    boolean relayFailed =
        launch.relayed
            && launch.retryCount == 0
            && workers.getLastFailureMillis() > launch.launchMillis
            && elapsedMillis >= workers.getPollIntervalMillis();
    if (orphanedRanges.isEmpty() && elapsedMillis < timeoutMillis && !relayFailed) {
      return;
    }
    List<Attempt> unfinished =
        attempts.stream()
            .filter(attempt -> attempt.getAppliedBatch() < batch && attempt.launchedBatch >= batch)
            .toList();
    if (!orphanedRanges.isEmpty() && !unfinished.isEmpty()) {
      launchRanges(plan, launch, orphanedRanges, unfinished, true);
    }
    List<Attempt> waiting =
        unfinished.stream()
            .filter(
                attempt ->
                    attempt.getAppliedBatch() == batch - 1 && attempt.progress.getAwaitingInput())
            .toList();
    if (waiting.isEmpty() || (elapsedMillis < timeoutMillis && !relayFailed)) {
      return;
    }
    // One launch serves all, since a launch per set of missing ranges could take workers² messages.
    BitSet missingRanges = new BitSet();
    waiting.stream()
        .map(attempt -> attempt.worker)
        .distinct()
        .forEach(
            worker -> missingRanges.or(findMissingRanges(worker, batch, launch.mappers.length)));
    missingRanges.andNot(orphanedRanges);
    boolean anyMapperBusy =
        missingRanges.stream()
            .mapToObj(rangeIndex -> launch.mappers[rangeIndex])
            .anyMatch(mapper -> mapper != null && mapper.report.getPendingMapCount() > 0);
    int busyFactor =
        workers.getBudget().allows(Work.SPECULATION)
            ? BUSY_MAPPER_TIMEOUT_FACTOR
            : LOADED_MAPPER_TIMEOUT_FACTOR;
    if (!anyMapperBusy || relayFailed || elapsedMillis >= busyFactor * timeoutMillis) {
      launch.retryCount++;
      launch.relayed = false;
      // Attempts that have not reached this batch lack the same ranges.
      launchRanges(plan, launch, missingRanges, unfinished, true);
    }
  }

  /**
   * Returns the time since the launch or since its output last arrived anywhere. A slow shuffle
   * needs no retry, which would slow it further; see journal/overload.md.
   */
  private long measureSilenceMillis(long batch, Launch launch) {
    long receivedCount = 0;
    long reportedSilenceMillis = Integer.MAX_VALUE;
    for (WorkerView worker : workers.getWorkers()) {
      for (ReceivedRanges received : worker.report.getReceivedList()) {
        if (received.getBatch() == batch) {
          receivedCount +=
              BitSet.valueOf(received.getRanges().asReadOnlyByteBuffer()).cardinality();
          reportedSilenceMillis = Math.min(reportedSilenceMillis, received.getSilenceMillis());
        }
      }
    }
    long nowMillis = context.getMonotonicMillis();
    if (receivedCount != launch.receivedCount) {
      launch.receivedCount = receivedCount;
      // A worker reports only its next batch, whose ranges may have arrived long before.
      launch.progressMillis = Math.max(launch.progressMillis, nowMillis - reportedSilenceMillis);
    }
    return nowMillis - Math.max(launch.launchMillis, launch.progressMillis);
  }

  private long getRetryTimeoutMillis(Launch launch) {
    long baseMillis = Math.max(timelines.getStragglerTimeoutMillis(), workers.getTimeoutMillis());
    long backoffMillis = baseMillis << Math.min(launch.retryCount, MAX_BACKOFF_EXPONENT);
    return Math.max(baseMillis, Math.min(backoffMillis, MAX_BACKOFF_MILLIS));
  }

  private static BitSet findMissingRanges(WorkerView worker, long batch, int rangeCount) {
    BitSet missing = new BitSet();
    missing.set(0, rangeCount);
    for (ReceivedRanges received : worker.report.getReceivedList()) {
      if (received.getBatch() == batch) {
        missing.andNot(BitSet.valueOf(received.getRanges().asReadOnlyByteBuffer()));
      }
    }
    return missing;
  }

  private void launchRanges(
      BatchPlan plan, Launch launch, BitSet ranges, List<Attempt> targets, boolean retry) {
    Map<WorkerView, List<PlanRange>> rangesByMapper = new TreeMap<>();
    ranges.stream()
        .forEach(
            rangeIndex -> {
              PlanRange range = plan.getRanges(rangeIndex);
              WorkerView mapper = chooseMapper(range, retry ? launch.mappers[rangeIndex] : null);
              launch.mappers[rangeIndex] = mapper;
              if (mapper != null) {
                rangesByMapper.computeIfAbsent(mapper, key -> new ArrayList<>()).add(range);
              }
            });
    context
        .getMetric("map_launched_records_total", "Records in the map tasks that were launched.")
        .add(
            rangesByMapper.values().stream()
                .flatMap(List::stream)
                .mapToLong(PlanRange::getRecordCount)
                .sum());
    launch.launchMillis = context.getMonotonicMillis();
    launch.relayed |=
        launcher.launchMaps(plan.getManifest().getHeader(), rangesByMapper, targets, retry);
    if (retry) {
      timelines.recordRetries(plan.getManifest().getHeader().getBatch(), ranges.cardinality());
    }
  }

  /**
   * Returns the live holder after {@code previous}, or else the writer, which has the blocks
   * cached.
   */
  private @Nullable WorkerView chooseMapper(PlanRange range, @Nullable WorkerView previous) {
    BlockInterval interval = range.getBlocks();
    SegmentView segment = blocks.getSegment(interval);
    List<WorkerView> holders = segment.listLiveHolders(interval.getStart(), interval.getEnd());
    if (holders.isEmpty()) {
      return null;
    }
    if (previous != null && holders.contains(previous)) {
      return holders.get((holders.indexOf(previous) + 1) % holders.size());
    }
    WorkerView writer = segment.findLiveWriter();
    return writer != null && holders.contains(writer)
        ? writer
        : holders.get(context.environment.getRandom().nextInt(holders.size()));
  }
}
