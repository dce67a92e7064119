package io.tallystream.coordinator.leader.admission;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.scheduling.StateMemoryPolicy;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the workers' input to what the cluster publishes, while batches are late. If publication
 * waits for the ledger or for an operator instead, a limit would gain nothing, and there is none.
 */
public final class AdmissionController {
  /** Enough to keep every stage busy. Further batches would only repeat a batch's fixed costs. */
  public static final int LATE_WINDOW_BATCHES = 3;

  private static final AlarmType INPUT_THROTTLED =
      new AlarmType(
          "input_throttled", "Add workers or ledger nodes; see \"Overload\" in the runbook.");

  /** How long the limit outlasts the last late batch. */
  private static final long HOLD_MILLIS = Timeouts.LOSS_MILLIS;

  /** Without running tasks or progress for this long, publication is blocked and not slow. */
  private static final long BLOCKED_MILLIS = 8_000;

  /** The state that a worker loads and spills again; see journal/spilling.md. */
  private static final long SPILLED_BYTES_PER_MILLI = 200_000;

  private static final int EARLIER_BATCH_COUNT = 5;
  private static final long ALARM_DELAY_MILLIS = 60_000;

  /** The fraction of the target delay that a saturated cluster has even without a queue. */
  private static final double SATURATED_DELAY_FRACTION = 0.7;

  /** A batch can wait for the ledger's fixed latency once unplanned, and once per planned batch. */
  private static final int LEDGER_LATENCY_FACTOR = LATE_WINDOW_BATCHES + 1;

  /** One worker's recent input, and its limit. */
  private static final class Input {
    /** The records that it admitted recently, decaying with time, up to {@link #admittedCount}. */
    double recentCount;

    long admittedCount;

    /** The records per second that it may admit, or 0 for no limit. */
    long rateLimit;
  }

  private final LeaderContext context;
  private final ClusterState state;
  private final Metadata metadata;
  private final PublicationMeter meter;
  private final LedgerLatencyMeter ledgerLatency = new LedgerLatencyMeter();
  private final Map<WorkerView, Input> inputsByWorker = new HashMap<>();
  private long lastRunMillis;
  private long lastLateMillis = Long.MIN_VALUE / 2;
  private long lastThrottledMillis = Long.MIN_VALUE / 2;
  private long lastActivityMillis;
  private long lastCompleteMillis;
  private long lastUnsaturatedMillis;
  private long appliedBatchSum;
  private boolean limiting;
  private boolean blocked;

  /** The time that the unpublished batches take to load and spill states, whatever their size. */
  private long spillAllowanceMillis;

  /**
   * A lower bound of the workers' time for the oldest batch. They report only the latest batches'.
   */
  private long minWorkerMillis;

  /** Whether the last allocation left input unplanned, and for how long that has been so. */
  private boolean capped;

  private long cappedMillis;

  public AdmissionController(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    metadata = context.metadata;
    meter = new PublicationMeter(state.publication.getPublishedBatch(), computeEarlierRate());
    lastRunMillis = context.getMonotonicMillis();
    lastActivityMillis = lastRunMillis;
    lastCompleteMillis = lastRunMillis;
    lastUnsaturatedMillis = lastRunMillis;
  }

  /** Returns whether the oldest unpublished batch is delayed by load or a slow ledger. */
  public boolean isBehind() {
    return !blocked
        && meter.getOldestWaitMillis() > context.getSetting(CoordinatorSettings.MAX_BACKLOG_MILLIS);
  }

  /** Returns the most records for the next batch, so that a backlog appears in regular steps. */
  public long getMaxBatchRecords() {
    return limiting
        ? (long) Math.ceil(getCapacityPerSecond() * getPolicy().targetDelayMillis() / 1_000)
        : Long.MAX_VALUE;
  }

  /** Returns the recent backlog relative to that of a saturated cluster; it may exceed 1. */
  public double getUtilization() {
    return meter.getMeanDelayMillis()
        / (SATURATED_DELAY_FRACTION * getPolicy().targetDelayMillis());
  }

  /** Returns the time in which the cluster could publish all unreleased records. */
  public long getLineageMillis() {
    return (long)
        (1_000
            * metadata.getPlans().countRecords(0, metadata.getPlannedBatch())
            / getCapacityPerSecond());
  }

  /** Returns the records per second that the cluster can publish, which is positive. */
  private double getCapacityPerSecond() {
    return Math.max(meter.getRecordsPerSecond(), getMinRate());
  }

  /** Notes whether a limit has made an allocation leave input for the next one. */
  public void recordSelection(boolean selectionCapped) {
    capped = selectionCapped;
  }

  /** Takes over a limit of the previous leader, so that a failover starts no needless recovery. */
  public void handleFirstReport(WorkerReport report) {
    if (report.getInputLimited() && !limiting) {
      lastLateMillis = context.getMonotonicMillis();
      meter.setMeanDelayMillis((double) getPolicy().targetDelayMillis());
    }
  }

  /** Sets the input limit that the workers' next polls carry. */
  public void updateLimits() {
    long nowMillis = context.getMonotonicMillis();
    long elapsedMillis = nowMillis - lastRunMillis;
    lastRunMillis = nowMillis;
    spillAllowanceMillis =
        LATE_WINDOW_BATCHES
            * StateMemoryPolicy.findMaxSpilledBytes(state)
            / SPILLED_BYTES_PER_MILLI;
    while (meter.getLastBatch() < metadata.getPlannedBatch()) {
      meter.addNextBatch(
          metadata.getPlans().countRecords(meter.getLastBatch(), meter.getLastBatch() + 1));
    }
    blocked = detectBlock(nowMillis);
    blocked |= detectFailover(nowMillis);
    long activeMillis = blocked ? 0 : elapsedMillis;
    updateMeters(activeMillis);
    long backlogCount =
        state.runs.getPendingRecordCount()
            + metadata
                .getPlans()
                .countRecords(state.publication.getPublishedBatch(), metadata.getPlannedBatch());
    double delayMillis = 1_000 * backlogCount / getCapacityPerSecond();
    // Without the bound, one long stall would count as overload for a long time after it.
    // The backlog of a ledger outage counts, since it saturates the cluster when the outage ends.
    meter.recordDelay(
        state.isLedgerCaughtUp(context.getMonotonicMillis()) ? activeMillis : elapsedMillis,
        Math.min(delayMillis, 2.0 * getPolicy().targetDelayMillis()));
    // With a small window, no planned batch is ever late, and the backlog waits unplanned.
    cappedMillis = capped ? cappedMillis + activeMillis : 0;
    boolean backlogLate =
        Math.min((double) cappedMillis, delayMillis) > (double) getMaxBacklogMillis();
    if (!blocked && (isLate() || backlogLate)) {
      lastLateMillis = nowMillis;
    }
    limiting = !blocked && nowMillis - lastLateMillis < HOLD_MILLIS;
    double rate =
        limiting
            ? Math.max(
                getMinRate(),
                getPolicy()
                    .computeRate(getCapacityPerSecond(), delayMillis, nowMillis - lastLateMillis))
            : 0;
    assignLimits(rate, elapsedMillis);
    setGauges((long) rate, (long) delayMillis);
    raiseAlarmIfSaturated(nowMillis);
  }

  public void addToPoll(WorkerView worker, WorkerPoll.Builder poll) {
    poll.setInputRateLimit(getInput(worker).rateLimit);
  }

  public void stop() {
    setGauges(0, 0);
  }

  private void setGauges(long rate, long delayMillis) {
    context
        .getMetric("admission_records_per_second", "The cluster's input limit; 0 if it has none.")
        .set(rate);
    context
        .getMetric("unpublished_delay_millis", "Estimated time to publish the acknowledged input.")
        .set(delayMillis);
  }

  /** Returns the records per second of the last batches that earlier leaders published. */
  private double computeEarlierRate() {
    long lastBatch = metadata.getIntentBatch();
    long firstBatch = Math.max(metadata.getReleasedBatch(), lastBatch - EARLIER_BATCH_COUNT);
    if (!metadata.hasPlan(firstBatch) || !metadata.hasPlan(lastBatch)) {
      return 0;
    }
    long durationMillis = getCutTimeMillis(lastBatch) - getCutTimeMillis(firstBatch);
    return durationMillis > 0
        ? 1_000.0 * metadata.getPlans().countRecords(firstBatch, lastBatch) / durationMillis
        : 0;
  }

  private long getCutTimeMillis(long batch) {
    return metadata.getPlan(batch).getManifest().getHeader().getCutTimeMillis();
  }

  private boolean isLate() {
    return meter.getOldestWaitMillis() > getMaxBacklogMillis();
  }

  /**
   * Returns the setting, unless no input limit could achieve it with this ledger. If the workers
   * alone exceed the setting, the cause is load, whatever the ledger's latency is.
   */
  private long getMaxBacklogMillis() {
    long configuredMillis =
        context.getSetting(CoordinatorSettings.MAX_BACKLOG_MILLIS) + spillAllowanceMillis;
    return minWorkerMillis > configuredMillis
        ? configuredMillis
        : Math.max(configuredMillis, LEDGER_LATENCY_FACTOR * ledgerLatency.getFixedLatencyMillis());
  }

  private AdmissionPolicy getPolicy() {
    return new AdmissionPolicy(context.cluster.batchIntervalMillis() + getMaxBacklogMillis());
  }

  private void updateMeters(long activeMillis) {
    long oldestBatch = meter.getOldestBatch();
    long waitMillis = meter.getOldestWaitMillis() + activeMillis;
    long stallMillis = meter.getStallMillis() + activeMillis;
    long publishedCount = meter.recordProgress(activeMillis, state.publication.getPublishedBatch());
    boolean isApplied = countPartitionsBefore(oldestBatch) == 0;
    if (!isApplied) {
      minWorkerMillis =
          waitMillis - Math.min(Timeouts.REPORT_MILLIS, context.cluster.batchIntervalMillis());
    }
    if (state.publication.getPublishedBatch() >= oldestBatch) {
      long reportedMillis = state.timings.findReducedMillis(oldestBatch).orElse(waitMillis);
      long workerMillis = isApplied ? Math.max(minWorkerMillis, reportedMillis) : waitMillis;
      minWorkerMillis = 0;
      long configuredDelayMillis =
          context.cluster.batchIntervalMillis()
              + context.getSetting(CoordinatorSettings.MAX_BACKLOG_MILLIS);
      // The factor of 2 allows for the block by which a batch can exceed its limit.
      ledgerLatency.addSample(
          Math.max(0, Math.min(stallMillis, waitMillis - workerMillis)),
          publishedCount <= 2 * getMinRate() * configuredDelayMillis / 1_000);
    }
  }

  /** Returns the number of partitions in which no healthy worker has applied {@code batch}. */
  private int countPartitionsBefore(long batch) {
    BitSet currentPartitions = new BitSet();
    for (WorkerView worker : state.workers.getWorkers()) {
      for (Attempt attempt : worker.attempts.values()) {
        if (worker.isHealthy() && attempt.hasApplied(batch)) {
          currentPartitions.set(attempt.partition);
        }
      }
    }
    return context.cluster.partitionCount() - currentPartitions.cardinality();
  }

  private double getMinRate() {
    return (double) context.getSetting(CoordinatorSettings.MIN_ADMISSION_RATE)
        * Math.max(1, state.workers.getWorkers().size());
  }

  /** Returns whether publication waits for something other than the cluster's work. */
  private boolean detectBlock(long nowMillis) {
    long previousSum = appliedBatchSum;
    appliedBatchSum = state.publication.getPublishedBatch();
    boolean computing = false;
    for (WorkerView worker : state.workers.getWorkers()) {
      computing |= worker.isLive() && worker.getReport().getPendingMapCount() > 0;
      for (Attempt attempt : worker.attempts.values()) {
        appliedBatchSum += attempt.getAppliedBatch();
        computing |= worker.isLive() && isReducingOldestBatch(attempt.getProgress());
      }
    }
    if (computing
        || appliedBatchSum != previousSum
        || state.publication.getPublishedBatch() == metadata.getPlannedBatch()) {
      lastActivityMillis = nowMillis;
    }
    return !state.publication.hasFencedAll()
        || state.publication.getArchiveLimits().blocked()
        || new HoldView(metadata).isBillingHeld()
        || !state.isLedgerCaughtUp(context.getMonotonicMillis())
        || (context.alarms.findJobAlarm().isPresent()
            && state.publication.hasJobFailure(state.publication.getPublishedBatch() + 1))
        || nowMillis - lastActivityMillis > BLOCKED_MILLIS;
  }

  private boolean isReducingOldestBatch(AttemptProgress progress) {
    return !progress.getLoading()
        && !progress.getAwaitingInput()
        && progress.getAppliedBatch() == state.publication.getPublishedBatch();
  }

  /**
   * Returns whether a cluster that kept up is rebuilding a minority of its partitions. That delay
   * says nothing about its capacity, and a limit would only keep the backlog at the sites.
   */
  private boolean detectFailover(long nowMillis) {
    int missingCount = countPartitionsBefore(state.publication.getPublishedBatch());
    if (missingCount == 0) {
      lastCompleteMillis = nowMillis;
    }
    return !limiting
        && missingCount > 0
        && missingCount <= context.cluster.partitionCount() / 2
        && nowMillis - lastCompleteMillis < BLOCKED_MILLIS;
  }

  private void assignLimits(double rate, long elapsedMillis) {
    double decay = Math.exp(-elapsedMillis / (double) Timeouts.SETTLE_MILLIS);
    for (WorkerView worker : state.workers.getWorkers()) {
      Input input = getInput(worker);
      long admittedCount = worker.getReport().getAdmittedRecordCount();
      // The first report of a start only sets the origin of its counter.
      long addedCount = input.admittedCount == 0 ? 0 : admittedCount - input.admittedCount;
      input.recentCount = input.recentCount * decay + (double) Math.max(0, addedCount);
      input.admittedCount = admittedCount;
      input.rateLimit = 0;
    }
    if (rate > 0) {
      List<WorkerView> live =
          state.workers.getWorkers().stream().filter(worker -> worker.isLive()).toList();
      double[] fractions =
          AdmissionPolicy.divideRate(
              live.stream().mapToDouble(worker -> getInput(worker).recentCount).toArray(),
              live.stream().mapToDouble(WorkerView::getLoadShare).toArray());
      for (int index = 0; index < fractions.length; index++) {
        getInput(live.get(index)).rateLimit = (long) Math.ceil(rate * fractions[index]);
      }
    }
  }

  private void raiseAlarmIfSaturated(long nowMillis) {
    if (limiting
        && state.workers.getWorkers().stream()
            .filter(WorkerView::isLive)
            .map(WorkerView::getReport)
            .anyMatch(WorkerReport::getInputThrottled)) {
      lastThrottledMillis = nowMillis;
    }
    // A limit that is lifted for moments, or that keeps the backlog short, still delays senders.
    if ((!limiting || getUtilization() < 1) && nowMillis - lastThrottledMillis >= HOLD_MILLIS) {
      lastUnsaturatedMillis = nowMillis;
      context.alarms.clearAlarm(INPUT_THROTTLED, "");
    } else if (nowMillis - lastUnsaturatedMillis > ALARM_DELAY_MILLIS) {
      context.alarms.raiseAlarm(
          INPUT_THROTTLED,
          "",
          "For %d s, input has been limited to what the cluster publishes, about %d records/s. The senders keep the rest."
              .formatted(
                  (nowMillis - lastUnsaturatedMillis) / 1_000, (long) getCapacityPerSecond()));
    }
  }

  private Input getInput(WorkerView worker) {
    return inputsByWorker.computeIfAbsent(worker, absent -> new Input());
  }
}
