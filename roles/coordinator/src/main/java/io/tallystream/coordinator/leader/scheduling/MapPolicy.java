package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.LaunchMaps;
import io.tallystream.coordinator.leader.state.Command.LaunchReason;
import io.tallystream.coordinator.leader.state.LaunchTable.Launch;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.ReceivedRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Supplies every attempt with the map output of its next batches. A new batch and the replay of
 * lineage are the same operation, and attempts that need the same batch share one scan of it.
 */
public record MapPolicy(ClusterState state, Metadata metadata, long nowMillis) implements Policy {
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** The base timeout already grows with load, and its backoff alone could reach 24 s. */
  private static final long MAX_BACKOFF_MILLIS = 2 * Timeouts.MAX_PAUSE_MILLIS;

  /** A second task on a busy worker would only delay the first, so it waits this many timeouts. */
  private static final int BUSY_TIMEOUT_FACTOR = 10;

  @Override
  public List<Command> planCommands() {
    List<Command> commands = new ArrayList<>();
    List<Attempt> attempts = state.listRunningAttempts(metadata);
    state
        .launches
        .getLaunches()
        .forEach((batch, launch) -> planRetries(batch, launch, attempts, commands));
    planNextBatches(attempts, commands);
    return commands;
  }

  private void planNextBatches(List<Attempt> attempts, List<Command> commands) {
    long leastLaunchedBatch =
        attempts.stream()
            .mapToLong(Attempt::getLaunchedBatch)
            .min()
            .orElse(metadata.getPlannedBatch());
    long[] launchedBatches = attempts.stream().mapToLong(Attempt::getLaunchedBatch).toArray();
    for (long batch = leastLaunchedBatch + 1; batch <= metadata.getPlannedBatch(); batch++) {
      List<Attempt> targets = new ArrayList<>();
      BitSet suppliedPartitions = new BitSet();
      BitSet deferredPartitions = new BitSet();
      for (int index = 0; index < launchedBatches.length; index++) {
        Attempt attempt = attempts.get(index);
        if (launchedBatches[index] == batch - 1 && fitsReplayWindow(attempt, batch)) {
          launchedBatches[index] = batch;
          targets.add(attempt);
        }
        (launchedBatches[index] >= batch ? suppliedPartitions : deferredPartitions)
            .set(attempt.partition);
      }
      deferredPartitions.andNot(suppliedPartitions);
      if (!deferredPartitions.isEmpty()) {
        // Publication waits for these partitions anyway, and a launch without them would cost
        // another scan of the whole batch; see journal/long-stalls.md.
        return;
      }
      if (!targets.isEmpty()) {
        commands.add(new LaunchMaps(batch, assignMappers(batch), targets, LaunchReason.NEXT_BATCH));
      }
    }
  }

  private SortedMap<Integer, Optional<WorkerView>> assignMappers(long batch) {
    List<PlanRange> ranges = metadata.getPlan(batch).getRangesList();
    SortedMap<Integer, Optional<WorkerView>> mappers = new TreeMap<>();
    MapperBalancer balancer = new MapperBalancer();
    for (PlanRange range : ranges) {
      Optional<WorkerView> mapper = chooseMapper(range, null, batch + mappers.size());
      mapper.ifPresent(worker -> balancer.addTask(worker, range.getRecordCount()));
      mappers.put(mappers.size(), mapper);
    }
    if (!state.budget.hasCapacityFor(Work.SPECULATION)) {
      mappers.replaceAll(
          (index, mapper) ->
              mapper.map(
                  worker ->
                      balancer.balanceTask(
                          worker,
                          listMappers(ranges.get(index)),
                          ranges.get(index).getRecordCount())));
    }
    return mappers;
  }

  private boolean fitsReplayWindow(Attempt attempt, long batch) {
    double awaitedCount =
        (double) metadata.getPlans().countRecords(attempt.getAppliedBatch(), batch - 1)
            * attempt.worker.attempts.size()
            / state.cluster.partitionCount();
    return awaitedCount < state.cluster.getSetting(CoordinatorSettings.REPLAY_WINDOW_RECORDS);
  }

  /** Launches again the ranges whose mapper has failed, and those that are awaited too long. */
  private void planRetries(
      long batch, Launch launch, List<Attempt> attempts, List<Command> commands) {
    BatchPlan plan = metadata.getPlan(batch);
    BitSet orphanedRanges = findOrphanedRanges(plan, launch);
    long silenceMillis = launch.getSilenceMillis(nowMillis);
    long timeoutMillis = getRetryTimeoutMillis(launch);
    boolean relayFailed =
        launch.isRelayed()
            && launch.getTimeoutCount() == 0
            && state.workers.getLastFailureMillis() > launch.getLaunchMillis()
            && silenceMillis >= state.workers.getPollIntervalMillis();
    boolean overdue = silenceMillis >= timeoutMillis || relayFailed;
    if (orphanedRanges.isEmpty() && !overdue) {
      return;
    }
    List<Attempt> unfinished =
        attempts.stream()
            .filter(
                attempt -> attempt.getAppliedBatch() < batch && attempt.getLaunchedBatch() >= batch)
            .toList();
    if (!orphanedRanges.isEmpty() && !unfinished.isEmpty()) {
      commands.add(
          createLaunch(batch, orphanedRanges, launch, unfinished, LaunchReason.MAPPER_FAILED));
    }
    List<WorkerView> waiting =
        unfinished.stream()
            .filter(
                attempt ->
                    attempt.getAppliedBatch() == batch - 1
                        && attempt.getProgress().getAwaitingInput())
            .map(attempt -> attempt.worker)
            .distinct()
            // No full reports follow a publication, so the latest may predate the output's arrival.
            .filter(
                worker ->
                    batch > state.publication.getPublishedBatch()
                        || launch.getSilenceMillis(worker.getReportMillis()) >= timeoutMillis)
            .toList();
    if (waiting.isEmpty() || !overdue) {
      return;
    }
    // One launch serves all, since a launch per set of missing ranges could take workers² messages.
    BitSet missingRanges = new BitSet();
    waiting.forEach(
        worker -> missingRanges.or(findMissingRanges(worker, batch, plan.getRangesCount())));
    missingRanges.andNot(orphanedRanges);
    // Attempts that have not reached this batch lack the same ranges.
    LaunchMaps retry = createLaunch(batch, missingRanges, launch, unfinished, LaunchReason.TIMEOUT);
    boolean movesBetweenBusyWorkers =
        retry.mappers().entrySet().stream()
            .anyMatch(
                entry ->
                    isBusy(launch.findMapper(entry.getKey()))
                        && isBusy(entry.getValue().orElse(null)));
    if (!movesBetweenBusyWorkers
        || relayFailed
        || silenceMillis >= BUSY_TIMEOUT_FACTOR * timeoutMillis) {
      commands.add(retry);
    }
  }

  private static boolean isBusy(@Nullable WorkerView mapper) {
    return mapper != null && mapper.getReport().getPendingMapCount() > 0;
  }

  /** Returns the ranges whose mapper has failed since the launch, and that another can map. */
  private BitSet findOrphanedRanges(BatchPlan plan, Launch launch) {
    BitSet orphanedRanges = new BitSet();
    for (int rangeIndex = 0; rangeIndex < plan.getRangesCount(); rangeIndex++) {
      WorkerView mapper = launch.findMapper(rangeIndex);
      if ((mapper == null
              || !mapper.isLive()
              || (state.launches.isOverdue(mapper)
                  && !listMappers(plan.getRanges(rangeIndex)).contains(mapper))
              || mapper.getLivenessChangeMillis() > launch.getLaunchMillis()
              || (mapper.isDegraded() && mapper.getHealthChangeMillis() > launch.getLaunchMillis()))
          && chooseMapper(plan.getRanges(rangeIndex), null, 0).isPresent()) {
        orphanedRanges.set(rangeIndex);
      }
    }
    return orphanedRanges;
  }

  private long getRetryTimeoutMillis(Launch launch) {
    long baseMillis = Math.max(state.getTaskTimeoutMillis(), state.workers.getTimeoutMillis());
    long backoffMillis = baseMillis << Math.min(launch.getTimeoutCount(), MAX_BACKOFF_EXPONENT);
    return Math.max(baseMillis, Math.min(backoffMillis, MAX_BACKOFF_MILLIS));
  }

  private static BitSet findMissingRanges(WorkerView worker, long batch, int rangeCount) {
    BitSet missing = new BitSet();
    missing.set(0, rangeCount);
    for (ReceivedRanges received : worker.getReport().getReceivedList()) {
      if (received.getBatch() == batch) {
        missing.andNot(BitSet.valueOf(received.getRanges().asReadOnlyByteBuffer()));
      }
    }
    return missing;
  }

  private LaunchMaps createLaunch(
      long batch, BitSet ranges, Launch previous, List<Attempt> targets, LaunchReason reason) {
    BatchPlan plan = metadata.getPlan(batch);
    SortedMap<Integer, Optional<WorkerView>> mappers = new TreeMap<>();
    ranges.stream()
        .forEach(
            index ->
                mappers.put(
                    index,
                    chooseMapper(
                        plan.getRanges(index), previous.findMapper(index), batch + index)));
    return new LaunchMaps(batch, mappers, targets, reason);
  }

  /**
   * Returns the live replica after {@code previous}, or else the writer, which has the blocks
   * cached, or else the replica that {@code rotation} selects.
   */
  private Optional<WorkerView> chooseMapper(
      PlanRange range, @Nullable WorkerView previous, long rotation) {
    List<WorkerView> replicas = listMappers(range);
    if (replicas.isEmpty()) {
      return Optional.empty();
    }
    if (previous != null && replicas.contains(previous)) {
      return Optional.of(replicas.get((replicas.indexOf(previous) + 1) % replicas.size()));
    }
    WorkerView writer = state.blocks.getSegment(range.getBlocks()).findLiveWriter();
    return Optional.of(
        writer != null && replicas.contains(writer)
            ? writer
            : replicas.get((int) (rotation % replicas.size())));
  }

  /** Returns the live replicas of {@code range}; the overdue mappers only if there is no other. */
  private List<WorkerView> listMappers(PlanRange range) {
    BlockInterval interval = range.getBlocks();
    List<WorkerView> replicas =
        state.blocks.getSegment(interval).listLiveReplicas(interval.getStart(), interval.getEnd());
    List<WorkerView> punctual =
        replicas.stream().filter(replica -> !state.launches.isOverdue(replica)).toList();
    return punctual.isEmpty() ? replicas : punctual;
  }
}
