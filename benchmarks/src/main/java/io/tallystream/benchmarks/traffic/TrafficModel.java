package io.tallystream.benchmarks.traffic;

import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.benchmarks.workload.Traffic;
import java.util.Comparator;
import java.util.List;

/** The schedule, the records and the record ids of one {@link RunPlan}. Thread-safe. */
public final class TrafficModel {
  /** Latency percentiles leave out frames from this long before a fault. */
  private static final long FAULT_LEAD_MILLIS = 2000;

  private final RunPlan plan;
  private final SendSchedule schedule;
  private final RecordGenerator generator;
  private final SubscriberIds subscriberIds;
  private final List<Fault> sourceRestarts;

  public TrafficModel(RunPlan plan) {
    this.plan = plan;
    schedule = new SendSchedule(plan.traffic());
    generator = new RecordGenerator(plan.traffic(), schedule, plan.eventTimeStartMillis());
    subscriberIds = new SubscriberIds(plan.traffic());
    sourceRestarts =
        plan.faults().stream()
            .filter(fault -> fault.hasFlag(Fault.Flag.SOURCE_RESTART))
            .sorted(Comparator.comparingLong(Fault::getEndMillis))
            .toList();
  }

  public RunPlan getPlan() {
    return plan;
  }

  public Traffic getTraffic() {
    return plan.traffic();
  }

  public SendSchedule getSchedule() {
    return schedule;
  }

  public RecordGenerator getGenerator() {
    return generator;
  }

  public SubscriberIds getSubscriberIds() {
    return subscriberIds;
  }

  /** Returns whether {@code fault}, whose target is the sites, applies to {@code site}. */
  public boolean affectsSite(Fault fault, int site) {
    // A stride through the send order spreads the affected sites over the frame interval.
    return (schedule.getSlot(site) * 1_000_003L + fault.atMillis()) % getTraffic().siteCount()
        < fault.count();
  }

  /** Returns the number of streams per site: one, and one more for each source restart. */
  public int getStreamCount() {
    return sourceRestarts.size() + 1;
  }

  /**
   * Returns the record index that has sequence 0 in the site's stream {@code streamIndex}, which
   * ends where the next one starts. A restart that does not affect the site leaves an empty stream.
   */
  public long getStreamStart(int site, int streamIndex) {
    if (streamIndex == 0) {
      return 0;
    }
    for (Fault restart : sourceRestarts.subList(streamIndex - 1, sourceRestarts.size())) {
      if (affectsSite(restart, site)) {
        return schedule.countRecordsUntil(site, restart.getEndMillis());
      }
    }
    return schedule.getRecordCount(site);
  }

  /** Returns when the last phase has ended and the last fault is undone. */
  public long getLastEventMillis() {
    long lastFaultEnd = plan.faults().stream().mapToLong(Fault::getEndMillis).max().orElse(0);
    return Math.max(lastFaultEnd, getTraffic().getDurationMillis());
  }

  /** Returns when the first phase that is not a warm-up starts. */
  public long getFirstMeasuredMillis() {
    return getTraffic().phases().stream()
        .takeWhile(Traffic.Phase::warmup)
        .mapToLong(Traffic.Phase::durationMillis)
        .sum();
  }

  /** Returns whether {@code timeMillis} is in a phase that is not a warm-up. */
  public boolean isMeasured(long timeMillis) {
    int phase = schedule.findPhase(timeMillis);
    return timeMillis >= 0
        && phase < schedule.getPhaseCount()
        && !getTraffic().phases().get(phase).warmup();
  }

  /** Returns whether a frame scheduled at {@code timeMillis} counts in the limited percentiles. */
  public boolean isSteady(long timeMillis) {
    for (Fault fault : plan.faults()) {
      if (timeMillis >= fault.atMillis() - FAULT_LEAD_MILLIS
          && timeMillis < fault.atMillis() + fault.settleMillis()) {
        return false;
      }
    }
    return isMeasured(timeMillis);
  }
}
