package io.tallystream.coordinator.leader.time;

import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ReportTimes;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.ClockMessage;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.time.StreamTimes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Connects the policies of plan time and the watermark to the leader's views. */
public final class TimePlanner {

  private static final String CONFIGURED_OPTION_PREFIX = "job_options.";
  private static final AlarmType INVALID_OPTION =
      new AlarmType(
          "time_option_invalid",
          "Correct or rename the option with `tally job upgrade --job-option NAME=VALUE`.");

  /** The times of the allocation that was started after {@code previousBatch}. */
  private record Arrival(long previousBatch, long earliestMillis, long expiryTimeMillis) {}

  private final LeaderContext context;
  private final ClusterState state;
  private final String nodeName;
  private final PlanClock clock;
  private final WorkerClocks workerClocks;
  private final SiteClocks siteClocks = new SiteClocks();
  private final WaitingSenders waitingSenders;
  private final InputProgress progress;

  /** Assumes that no restarted worker has lost blocks, so a restart does not block senders. */
  private final InputProgress senderProgress;

  private final SourceBacklogs sources;
  private final RegisteredHolds holds;
  private final ReportTimes reportTimes = new ReportTimes();
  private OptionalLong firstExpiryTimeMillis = OptionalLong.empty();
  private Optional<StreamTimes.Stream> slowestStream = Optional.empty();
  private Optional<Arrival> lastArrival = Optional.empty();
  private List<Alarm> raisedAlarms = List.of();

  /** When event time was last held. The watermark waits for all earlier input. */
  private OptionalLong lastHeldMillis = OptionalLong.empty();

  /** The registry's last change before the latest allocation. A sender awaits its publication. */
  private long registryBatch;

  public TimePlanner(
      LeaderContext context, ClusterState state, String nodeName, SteadyTime steadyTime) {
    this.context = context;
    this.state = state;
    this.nodeName = nodeName;
    long nowMillis = context.getMonotonicMillis();
    int coordinatorCount = context.cluster.getNodes(Role.COORDINATOR).size();
    clock = new PlanClock(nodeName, coordinatorCount, context.epoch, steadyTime, nowMillis);
    workerClocks = new WorkerClocks(context, state);
    waitingSenders = new WaitingSenders(context);
    progress = new InputProgress(context.cluster.batchIntervalMillis(), nowMillis);
    senderProgress = new InputProgress(context.cluster.batchIntervalMillis(), nowMillis);
    sources =
        new SourceBacklogs(context.metadata.getLastHeader().getTimes().getHasSources(), nowMillis);
    holds = new RegisteredHolds(context, sources);
    sources.inheritBacklogs(context.metadata.getLastHeader().getTimes().getBacklogSourceIdsList());
  }

  /** Asks the other coordinators for their clocks, now and periodically. */
  public void requestClocks() {
    readClock();
    ClockMessage request = clock.createRequest(context.getMonotonicMillis());
    for (NodeSpec node : context.cluster.getNodes(Role.COORDINATOR)) {
      if (!node.name().equals(nodeName)) {
        context.sendMessage(node.name(), Envelope.newBuilder().setClock(request));
      }
    }
    context.schedule(Timeouts.REPORT_MILLIS, this::requestClocks);
  }

  public void handleClockAnswer(String sender, ClockMessage answer) {
    clock.handleAnswer(sender, answer, context.getMonotonicMillis());
  }

  /** Records that are refused wait at their sites, so that time counts like a backlog. */
  public void observeAvailability(long nowMillis) {
    if (waitingSenders.holdsExpiryTime(state.workers.getWorkers(), nowMillis)
        || registryBatch > state.publication.getPublishedBatch()) {
      progress.recordAvailability(false, nowMillis);
    }
    List<WorkerView> accepting =
        state.workers.getWorkers().stream()
            .filter(worker -> worker.isLive() && !worker.getReport().getRefusesInput())
            .toList();
    // The records of a possible loss must find their windows and keys when they are resent.
    boolean isHeld =
        new HoldView(context.metadata).isEventTimeHeld()
            || context.metadata.getWorkerDisks().hasOpenLoss();
    if (isHeld) {
      lastHeldMillis = OptionalLong.of(nowMillis);
    }
    progress.recordAvailability(
        !isHeld
            && WorkerRegistry.countDomains(accepting) >= context.cluster.getDurableDomainCount(),
        nowMillis);
  }

  /** The first batch has no time to advance from; it needs the majority that its commit needs. */
  public boolean hasTime() {
    return context.metadata.getPlannedBatch() > 0 || clock.hasMajorityOfClocks();
  }

  /** Called before the polls of an allocation are sent. */
  public void startPolls() {
    reportTimes.startRound(state.workers.getWorkers(), context.getMonotonicMillis());
  }

  /**
   * Returns the next allocation with its times and {@code commands}. Called for empty allocations
   * too.
   */
  public BatchAllocation.Builder startAllocation(List<ControlCommand> commands) {
    long nowMillis = context.getMonotonicMillis();
    long previousRunningMillis = progress.getRunningMillis();
    observeAvailability(nowMillis);
    registryBatch = context.metadata.getSourceRegistry().getLastChangeBatch();
    observeBacklog(nowMillis);
    holds.updateHolds(nowMillis);
    BatchHeader previous = context.metadata.getLastHeader();
    PlanClock.Reading reading = readClock();
    if (firstExpiryTimeMillis.isEmpty()) {
      firstExpiryTimeMillis =
          OptionalLong.of(
              previous.getBatch() == 0
                  ? reading.planTimeMillis()
                  : context.metadata.getExpiryTimeMillis());
    }
    boolean acceptClocks =
        reading.agreedMillis().isPresent()
            && commands.stream()
                .anyMatch(command -> command.getType().equals(JobCommands.ACCEPT_CLOCKS));
    JobVersion version = context.metadata.predictJobVersion(commands);
    JobParameters parameters = getParameters(version);
    TimeOptions options = parseOptions(parameters);
    BatchAllocation.Builder allocation =
        BatchTimeRules.createAllocation(
            skipIdleTime(previous),
            reading,
            firstExpiryTimeMillis.getAsLong() + progress.getRunningMillis(),
            progress.findWaitMillis(nowMillis),
            context.metadata.getStreamTimes().getLatestEventTimeMillis(),
            options,
            acceptClocks);
    BatchTimes.Builder times =
        allocation.getTimes().toBuilder()
            .clearZoneRules()
            .setHasSources(sources.hasSources(nowMillis))
            .clearWaitingSites()
            .setKeyExpiryPauseMillis(
                waitingSenders.advanceKeyExpiryPause(
                    state.workers.getWorkers(),
                    nowMillis,
                    progress.getRunningMillis() - previousRunningMillis))
            .clearBacklogSourceIds()
            .addAllBacklogSourceIds(sources.listBacklogSourceIds())
            .setExpiryDelayMillis(progress.getExpiryDelayMillis(nowMillis));
    BatchTimeRules.selectZoneRules(previous, version.getNumber(), parameters, options)
        .ifPresent(times::setZoneRules);
    if (context.metadata.getFormatVersion() >= 5) {
      BatchTimeRules.recordLoweredWatermark(previous, allocation.getCutTimeMillis(), times);
      times.setResendTimeMillis(
          BatchTimeRules.computeResendTimeMillis(
              previous,
              times.getEarliestArrivalMillis(),
              progress.findWaitMillis(nowMillis),
              workerClocks.findMedianMillis()));
    }
    lastArrival =
        Optional.of(
            new Arrival(
                previous.getBatch(),
                times.getEarliestArrivalMillis(),
                times.getExpiryTimeMillis()));
    if (acceptClocks) {
      progress.clearWatermarks();
      sources.clearWatermarks();
    } else if (!awaitsHeldInput(nowMillis)) {
      advanceWatermark(allocation, firstExpiryTimeMillis.getAsLong() + previousRunningMillis);
    }
    progress.finishAllocation(nowMillis);
    return allocation.setTimes(times).addAllCommands(commands);
  }

  /**
   * Returns whether {@code allocation} is needed without input, so that a restart keeps a jump
   * held.
   */
  public boolean changesHeldJump(BatchAllocation allocation) {
    long loggedMillis = context.metadata.getLastHeader().getTimes().getHeldJumpMillis();
    return Math.abs(allocation.getTimes().getHeldJumpMillis() - loggedMillis)
        > PlanClock.TOLERANCE_MILLIS;
  }

  /**
   * Returns whether a source needs a batch without input. It commits an offset after a later batch,
   * or once {@link #getPlanningDelayMillis} is short, which an unreachable worker can prevent.
   */
  public boolean hasWaitingSource() {
    long nowMillis = context.getMonotonicMillis();
    return sources.hasBacklog(nowMillis)
        && !progress.isCaughtUp(nowMillis - context.cluster.batchIntervalMillis());
  }

  /**
   * Returns whether {@code allocation} is needed so that no later leader awaits a finished source.
   */
  public boolean endsSourceBacklog(BatchAllocation allocation) {
    return !allocation
        .getTimes()
        .getBacklogSourceIdsList()
        .containsAll(context.metadata.getLastHeader().getTimes().getBacklogSourceIdsList());
  }

  /** Returns the {@code upgrade_times} of a replan with {@code version}. */
  public BatchTimes createUpgradeTimes(JobVersion version) {
    JobParameters parameters = getParameters(version);
    TimeOptions options = TimeOptions.parseOptions(parameters);
    BatchTimes.Builder times = EventTimeLimits.applyOptions(BatchTimes.newBuilder(), options);
    BatchTimeRules.selectZoneRules(
            context.metadata.getLastHeader(), version.getNumber(), parameters, options)
        .ifPresent(times::setZoneRules);
    return times.build();
  }

  /** Returns how long an acknowledged record may have been unplanned, or {@link Long#MAX_VALUE}. */
  public long getPlanningDelayMillis() {
    return progress.findWaitMillis(context.getMonotonicMillis()).orElse(Long.MAX_VALUE);
  }

  /** Like {@link #getPlanningDelayMillis}, for the records before {@code endEventTimeMillis}. */
  public long getPlanningDelayMillisBefore(long endEventTimeMillis) {
    // A block's earliest event time omits the records before the default minimum.
    return context.metadata.getLastHeader().getTimes().getMinEventTimeMillis()
            < TimeOptions.DEFAULTS.minEventTimeMillis()
        ? getPlanningDelayMillis()
        : progress
            .findWaitMillis(context.getMonotonicMillis(), endEventTimeMillis)
            .orElse(Long.MAX_VALUE);
  }

  /** See {@link SourceBacklogs#recordReport}. */
  public boolean recordSourceBacklog(String sourceId, OptionalLong backlogAgeMillis) {
    holds.recordReport(sourceId);
    return sources.recordReport(sourceId, backlogAgeMillis, context.getMonotonicMillis());
  }

  public long getPlanTimeMillis() {
    return readClock().planTimeMillis();
  }

  /**
   * Returns whether {@code ranges} must wait, because the clocks or options behind {@code times}
   * are wrong, or because evicted keys may be unsealed.
   */
  public boolean defersRanges(List<AllocatedRange> ranges, BatchTimes times) {
    return workerClocks.contradictsTimes(ranges, times)
        || BatchTimeRules.hasDisputedEventTime(ranges, times, readClock())
        || context.alarms.isRaised(INVALID_OPTION)
        || context.metadata.getSourceRegistry().awaitsEvictedKeyDecision();
  }

  /** Raises an alarm while most sites send event times that {@code allocation} would reject. */
  public void compareSiteClocks(BatchAllocation allocation) {
    siteClocks.sampleRanges(allocation.getRangesList(), context.getMonotonicMillis());
    siteClocks
        .findAlarmCause(allocation.getTimes().getMaxEventTimeMillis())
        .ifPresentOrElse(
            cause -> context.alarms.raiseAlarm(SiteClocks.SITE_CLOCKS_AHEAD, "", cause),
            () -> context.alarms.clearAlarm(SiteClocks.SITE_CLOCKS_AHEAD, ""));
  }

  public TimeStatus getStatus() {
    PlanClock.Reading reading = readClock();
    BatchHeader header = context.metadata.getLastHeader();
    OptionalLong workerMillis = workerClocks.findDifferingMillis();
    OptionalLong waitMillis = senderProgress.findWaitMillis(context.getMonotonicMillis());
    return new TimeStatus(
        reading.planTimeMillis(),
        reading.agreedMillis().isPresent() ? reading.agreedMillis().getAsLong() : null,
        workerMillis.isPresent() ? workerMillis.getAsLong() : null,
        header.hasWatermarkMillis() ? header.getWatermarkMillis() : null,
        waitMillis.isPresent() ? waitMillis.getAsLong() : null,
        new HoldView(context.metadata).isBillingHeld(),
        header.hasWatermarkMillis() || holds.limitsWatermark() ? describeWatermarkDelay() : "");
  }

  /**
   * The stream times lack the records of {@code allocation}, so they show which streams were idle
   * at {@code previousExpiryTimeMillis}, the expiry time of the allocation before it.
   */
  private void advanceWatermark(BatchAllocation.Builder allocation, long previousExpiryTimeMillis) {
    BatchTimes times =
        allocation.getTimes().toBuilder().setExpiryTimeMillis(previousExpiryTimeMillis).build();
    // Senders are not to blame for the part of their lag that the cluster's stall caused.
    long stallMillis = allocation.getCutTimeMillis() - times.getEarliestArrivalMillis();
    Optional<StreamTimes.Watermark> proposed =
        context.metadata.getStreamTimes().computeWatermark(times, stallMillis);
    slowestStream = proposed.flatMap(StreamTimes.Watermark::slowestStream);
    sources
        .delayWatermark(
            proposed.stream().mapToLong(StreamTimes.Watermark::timeMillis).findFirst(),
            times,
            context.getMonotonicMillis())
        .ifPresent(
            millis -> progress.proposeWatermark(Math.min(millis, holds.getMaxWatermarkMillis())));
    OptionalLong released = progress.findWatermarkMillis();
    if (released.isPresent()
        && (!allocation.hasWatermarkMillis()
            || released.getAsLong() > allocation.getWatermarkMillis())) {
      allocation.setWatermarkMillis(released.getAsLong());
    }
  }

  /**
   * Idle time that preceded an outage must not shorten it. Returns {@code previous} with the times
   * of a later empty allocation, or without the idle time of an earlier leader.
   */
  private BatchHeader skipIdleTime(BatchHeader previous) {
    Optional<Arrival> idle =
        lastArrival.filter(arrival -> arrival.previousBatch() == previous.getBatch());
    if (previous.hasTimes() && idle.isPresent()) {
      return previous.toBuilder()
          .setTimes(
              previous.getTimes().toBuilder()
                  .setEarliestArrivalMillis(idle.get().earliestMillis())
                  .setExpiryTimeMillis(idle.get().expiryTimeMillis()))
          .build();
    }
    long startMillis = firstExpiryTimeMillis.orElseThrow();
    return previous.hasTimes() && previous.getTimes().getExpiryTimeMillis() < startMillis
        ? previous.toBuilder()
            .setTimes(previous.getTimes().toBuilder().setExpiryTimeMillis(startMillis))
            .build()
        : previous;
  }

  private boolean awaitsHeldInput(long nowMillis) {
    return lastHeldMillis.isPresent()
        && progress.findWaitMillis(nowMillis).orElse(Long.MAX_VALUE)
            > nowMillis - lastHeldMillis.getAsLong() - InputProgress.CONCURRENCY_MILLIS;
  }

  private void observeBacklog(long nowMillis) {
    AwaitedBlocks awaited = new AwaitedBlocks(state, context.metadata);
    int domainCount = awaited.getWitnessDomainCount();
    Map<SegmentId, InputProgress.Unplanned> unplanned = awaited.listBounds();
    senderProgress.startAllocation(
        nowMillis,
        unplanned,
        reportTimes.findReportedUntilMillis(
            state.workers.getWorkers(), domainCount, worker -> true));
    OptionalLong reportedUntilMillis =
        reportTimes.findReportedUntilMillis(state.workers.getWorkers(), domainCount);
    progress.startAllocation(nowMillis, unplanned, reportedUntilMillis);
    if (reportedUntilMillis.isPresent() && !progress.isCaughtUp(nowMillis)) {
      awaited
          .findMinEventTimeMillis()
          .ifPresent(
              minMillis ->
                  progress.recordBacklogMinimum(reportedUntilMillis.getAsLong(), minMillis));
    }
  }

  private String describeWatermarkDelay() {
    if (context.metadata.getTimeline().isForked()) {
      return "a fork";
    }
    if (context.metadata.getWorkerDisks().hasOpenLoss()) {
      return "the dismissal of a possible loss";
    }
    if (!progress.isCaughtUp(
        context.getMonotonicMillis() - context.cluster.batchIntervalMillis())) {
      List<String> unreachable =
          state.workers.getWorkers().stream()
              .filter(worker -> !worker.isLive())
              .map(worker -> worker.name)
              .limit(10)
              .toList();
      return "input that is not yet planned"
          + (unreachable.isEmpty() ? "" : ", with unreachable workers " + unreachable);
    }
    if (holds.limitsWatermark()) {
      return holds.describeHolds();
    }
    if (sources.hasBacklog(context.getMonotonicMillis())) {
      return "records that a source has not delivered";
    }
    return slowestStream.map(StreamTimes.Stream::formatStream).orElse("");
  }

  private PlanClock.Reading readClock() {
    PlanClock.Reading reading =
        clock.readTime(
            context.metadata.getLastHeader(),
            context.environment.getWallClockMillis(),
            context.getMonotonicMillis());
    for (Alarm raised : raisedAlarms) {
      if (reading.alarms().stream()
          .noneMatch(
              alarm ->
                  alarm.getCode().equals(raised.getCode())
                      && alarm.getSubject().equals(raised.getSubject()))) {
        context.alarms.clearAlarm(
            new AlarmType(raised.getCode(), raised.getNextStep()), raised.getSubject());
      }
    }
    raisedAlarms = reading.alarms();
    raisedAlarms.forEach(context.alarms::raiseAlarm);
    workerClocks.compareClocks(reading);
    return reading;
  }

  /** A job of release 0.1 may have an option of its own under one of these names. */
  private TimeOptions parseOptions(JobParameters parameters) {
    try {
      TimeOptions options = TimeOptions.parseOptions(parameters);
      context.alarms.clearAlarm(INVALID_OPTION, "");
      return options;
    } catch (IllegalArgumentException invalid) {
      context.alarms.raiseAlarm(
          INVALID_OPTION, "", "No record is planned, because %s.".formatted(invalid.getMessage()));
      return TimeOptions.DEFAULTS;
    }
  }

  private JobParameters getParameters(JobVersion version) {
    Map<String, String> values = new TreeMap<>();
    version.getParametersList().forEach(entry -> values.put(entry.getName(), entry.getValue()));
    if (version.getNumber() == 0) {
      context
          .cluster
          .jobDefinition()
          .forEach(
              (name, value) -> {
                if (name.startsWith(CONFIGURED_OPTION_PREFIX)) {
                  values.put(name.substring(CONFIGURED_OPTION_PREFIX.length()), value);
                }
              });
    }
    return new JobParameters(values);
  }
}
