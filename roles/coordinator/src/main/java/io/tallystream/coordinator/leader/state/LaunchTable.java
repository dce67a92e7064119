package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.leader.state.Command.LaunchMaps;
import io.tallystream.coordinator.leader.state.Command.LaunchReason;
import io.tallystream.protocol.proto.ReceivedRanges;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The map tasks of the batches that a live attempt has yet to apply. */
public final class LaunchTable {
  /** The latest launch of one batch. */
  public static final class Launch {
    /** By range index; null where no live worker held the range. */
    private final @Nullable WorkerView[] mappers;

    private long launchMillis;

    /** The time and the targets of the launch from which the retry timeout runs. */
    private long timeoutStartMillis;

    private List<Attempt> timedTargets = List.of();
    private int timeoutCount;
    private boolean relayed;

    /** The ranges that waiting workers have reported, summed over the workers. */
    private long receivedCount;

    private long progressMillis = Long.MIN_VALUE;

    private Launch(int rangeCount) {
      mappers = new WorkerView[rangeCount];
    }

    public @Nullable WorkerView findMapper(int rangeIndex) {
      return mappers[rangeIndex];
    }

    public long getLaunchMillis() {
      return launchMillis;
    }

    public int getTimeoutCount() {
      return timeoutCount;
    }

    public boolean isRelayed() {
      return relayed;
    }

    /**
     * Returns the time since the launch or since its output last arrived anywhere. A slow shuffle
     * needs no retry, which would slow it further; see journal/overload.md.
     */
    public long getSilenceMillis(long nowMillis) {
      return nowMillis - Math.max(timeoutStartMillis, progressMillis);
    }
  }

  private final NavigableMap<Long, Launch> launchesByBatch = new TreeMap<>();

  /** The workers that lost a queued map task to a timeout, and have not been idle since. */
  private final Set<WorkerView> overdueMappers = new HashSet<>();

  private long leastAppliedBatch;

  LaunchTable() {}

  /** Returns the launches by batch, oldest first. */
  public Map<Long, Launch> getLaunches() {
    return Collections.unmodifiableMap(launchesByBatch);
  }

  /** Returns the batch up to which no live attempt needs its map tasks. */
  public long getLeastAppliedBatch() {
    return leastAppliedBatch;
  }

  public boolean isOverdue(WorkerView mapper) {
    return overdueMappers.contains(mapper);
  }

  public void recordLaunch(LaunchMaps command, int rangeCount, boolean relayed, long nowMillis) {
    Launch launch =
        launchesByBatch.computeIfAbsent(command.batch(), batch -> new Launch(rangeCount));
    if (command.reason() == LaunchReason.TIMEOUT) {
      command.mappers().keySet().stream()
          .map(launch::findMapper)
          .filter(Objects::nonNull)
          .forEach(overdueMappers::add);
    }
    command
        .mappers()
        .forEach((rangeIndex, mapper) -> launch.mappers[rangeIndex] = mapper.orElse(null));
    launch.launchMillis = nowMillis;
    // A launch for new attempts sends nothing to earlier targets, so it must not delay their retry.
    if (command.reason() != LaunchReason.NEXT_BATCH
        || launch.timedTargets.stream().noneMatch(target -> awaitsInput(target, command.batch()))) {
      launch.timeoutStartMillis = nowMillis;
      launch.timedTargets = command.targets();
    }
    launch.relayed |= relayed;
    launch.timeoutCount += command.reason() == LaunchReason.TIMEOUT ? 1 : 0;
    for (Attempt target : command.targets()) {
      target.launchedBatch = Math.max(target.launchedBatch, command.batch());
    }
  }

  private static boolean awaitsInput(Attempt attempt, long batch) {
    return attempt.worker.live
        && attempt.worker.attempts.get(attempt.partition) == attempt
        && attempt.getAppliedBatch() == batch - 1
        && attempt.getProgress().getAwaitingInput();
  }

  /** Follows the latest reports of {@code workers}. */
  void applyProgress(Collection<WorkerView> workers, long newLeastAppliedBatch, long nowMillis) {
    leastAppliedBatch = newLeastAppliedBatch;
    overdueMappers.removeIf(mapper -> !mapper.live || mapper.report.getPendingMapCount() == 0);
    launchesByBatch.headMap(leastAppliedBatch, true).clear();
    launchesByBatch.forEach((batch, launch) -> updateProgress(batch, launch, workers, nowMillis));
  }

  private static void updateProgress(
      long batch, Launch launch, Collection<WorkerView> workers, long nowMillis) {
    long receivedCount = 0;
    long reportedSilenceMillis = Integer.MAX_VALUE;
    for (WorkerView worker : workers) {
      for (ReceivedRanges received : worker.report.getReceivedList()) {
        if (received.getBatch() == batch) {
          receivedCount +=
              BitSet.valueOf(received.getRanges().asReadOnlyByteBuffer()).cardinality();
          reportedSilenceMillis = Math.min(reportedSilenceMillis, received.getSilenceMillis());
        }
      }
    }
    // Each attempt of a later launch raises and lowers the count, so only a new maximum counts.
    boolean hasLaterLaunch = launch.launchMillis > launch.timeoutStartMillis;
    if (hasLaterLaunch
        ? receivedCount > launch.receivedCount
        : receivedCount != launch.receivedCount) {
      launch.receivedCount = receivedCount;
      // A worker reports only its next batch, whose ranges may have arrived long before.
      launch.progressMillis = Math.max(launch.progressMillis, nowMillis - reportedSilenceMillis);
    }
  }
}
