package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.config.Timeouts;
import java.util.EnumMap;
import java.util.Map;

/**
 * Decides which optional work may run beside publication. Load and events suspend the kinds of
 * work, the least important first; see journal/pure-scheduler.md.
 */
public final class BackgroundBudget {
  /** The kinds of work, each with the load from which it is suspended. */
  public enum Work {
    /** Moving a shard whose primary trails the others only briefly in each batch. */
    PROMPT_SHARD_MOVE(0.5),
    /** A second attempt beside a late one. */
    SPECULATION(0.75),
    /** Under a higher load, rates show what the receivers manage and not what sites send. */
    SITE_MOVE(0.9),
    /** A saturated cluster still moves partitions, since one slow machine may be the cause. */
    PARTITION_MOVE(OVERLOAD),
    /** Copying a block as soon as a copy is missing, although it may be merely late. */
    PROMPT_REPAIR(OVERLOAD),
    /** Replacing the attempts of a worker that is suspected, but has not yet failed. */
    PROMPT_RECOVERY(UNRESPONSIVE);

    private final double maxLoad;

    Work(double maxLoad) {
      this.maxLoad = maxLoad;
    }
  }

  /** The load of a cluster whose backlog admission has not contained. A saturated one has 1. */
  static final double OVERLOAD = 2.5;

  /** The load of a cluster in which many workers have fallen silent at once. */
  static final double UNRESPONSIVE = Double.POSITIVE_INFINITY;

  /** After a failure, sites return to their own receivers within this many load windows. */
  private static final int SITE_RETURN_WINDOW_COUNT = 3;

  private final long loadWindowMillis;
  private final Map<Work, Long> resumeMillisByWork = new EnumMap<>(Work.class);
  private double load;
  private long lastChangeMillis;

  /** {@code loadWindowMillis} is the time over which the workers' loads are compared. */
  BackgroundBudget(long loadWindowMillis, long nowMillis) {
    this.loadWindowMillis = loadWindowMillis;
    lastChangeMillis = nowMillis;
    recordSpeculation(nowMillis);
  }

  /** Returns whether {@code work} has been allowed at all times from {@code sinceMillis} on. */
  public boolean allows(Work work, long sinceMillis) {
    return hasCapacityFor(work)
        && sinceMillis >= resumeMillisByWork.getOrDefault(work, Long.MIN_VALUE);
  }

  /** Returns whether the current load allows {@code work}, whatever events have suspended it. */
  public boolean hasCapacityFor(Work work) {
    return load < work.maxLoad;
  }

  /** Returns whether no worker has joined, left, failed or returned recently. */
  public boolean isSettled(long nowMillis) {
    return nowMillis - lastChangeMillis > Timeouts.SETTLE_MILLIS;
  }

  public long getLastChangeMillis() {
    return lastChangeMillis;
  }

  void recordLoad(double newLoad, long nowMillis) {
    load = newLoad;
    for (Work work : Work.values()) {
      if (!hasCapacityFor(work)) {
        suspendWork(work, nowMillis + 1);
      }
    }
  }

  /** Records a change of a worker's membership, liveness or health. */
  void recordChange(boolean failure, long nowMillis) {
    lastChangeMillis = nowMillis;
    suspendWork(
        Work.SITE_MOVE,
        nowMillis + 1 + (failure ? SITE_RETURN_WINDOW_COUNT * loadWindowMillis : 0));
  }

  /** A replay slows its mappers, and speculating against them would add another replay. */
  public void recordRecovery(long nowMillis) {
    suspendWork(Work.SPECULATION, nowMillis + Timeouts.SETTLE_MILLIS);
  }

  /** A speculative attempt replays too, and its effect on the batches shows only afterwards. */
  public void recordSpeculation(long nowMillis) {
    suspendWork(Work.SPECULATION, nowMillis + 5 * Timeouts.SETTLE_MILLIS / 2);
  }

  private void suspendWork(Work work, long resumeMillis) {
    resumeMillisByWork.merge(work, resumeMillis, Math::max);
  }
}
