package io.tallystream.coordinator.leader;

import java.util.EnumMap;
import java.util.Map;

/**
 * Decides which work may run beside publication. As the load rises, the least important kind stops
 * first. It has no clock.
 */
final class BackgroundBudget {
  /** The kinds of work, each with the load from which it stops. */
  enum Work {
    /** A second attempt beside a late one. */
    SPECULATION(0.75),
    /** Under a higher load, rates show what the receivers manage and not what sites send. */
    SITE_MOVE(0.9),
    /** A saturated cluster still moves partitions, since one slow machine may be the cause. */
    PARTITION_MOVE(OVERLOAD),
    /** Copying a block as soon as a copy is missing, although it may be merely late. */
    PROMPT_REPAIR(OVERLOAD);

    private final double maxLoad;

    Work(double maxLoad) {
      this.maxLoad = maxLoad;
    }
  }

  /** The load of a cluster whose backlog admission has not contained. A saturated one has 1. */
  static final double OVERLOAD = 2.5;

  private final Map<Work, Long> lastRefusalMillis = new EnumMap<>(Work.class);
  private double load;

  void recordLoad(double newLoad, long nowMillis) {
    load = newLoad;
    for (Work work : Work.values()) {
      if (!allows(work)) {
        lastRefusalMillis.put(work, nowMillis);
      }
    }
  }

  boolean allows(Work work) {
    return load < work.maxLoad;
  }

  /** Returns whether {@code work} has been allowed at all times from {@code startMillis} on. */
  boolean hasAllowedSince(Work work, long startMillis) {
    return lastRefusalMillis.getOrDefault(work, Long.MIN_VALUE) < startMillis;
  }
}
