package io.tallystream.benchmarks;

import io.tallystream.benchmarks.check.LedgerClient;
import io.tallystream.benchmarks.check.LedgerObserver;
import io.tallystream.benchmarks.check.LedgerReadLoad;
import io.tallystream.benchmarks.check.ManifestAudit;
import io.tallystream.benchmarks.check.Violations;
import io.tallystream.benchmarks.fault.FaultInjector;
import io.tallystream.benchmarks.fault.FaultOutcome;
import io.tallystream.benchmarks.fault.NodeControl;
import io.tallystream.benchmarks.feed.FeedLog;
import io.tallystream.benchmarks.feed.FeedLogFiles;
import io.tallystream.benchmarks.feed.FeedOutput;
import io.tallystream.benchmarks.feed.FeedPart;
import io.tallystream.benchmarks.feed.FeedProcesses;
import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.measure.MetricsSampler;
import io.tallystream.benchmarks.measure.ProcessSampler;
import io.tallystream.benchmarks.measure.Profiler;
import io.tallystream.benchmarks.measure.StageSampler;
import io.tallystream.benchmarks.system.BackgroundTasks;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.benchmarks.workload.Workload.LedgerReads;
import io.tallystream.cluster.admin.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sends one plan's traffic, with its faults, and observes it until all of it is visible. */
final class LoadRun {
  /** Everything that was observed during a run. */
  record Observations(
      TrafficModel model,
      List<FeedLog> feedLogs,
      long scheduledRecords,
      ManifestAudit audit,
      long visibleBatch,
      Map<String, Long> rejectedWrites,
      ProcessSampler processes,
      MetricsSampler metrics,
      StageSampler stages,
      LedgerReadLoad reads,
      List<FaultOutcome> faults,
      List<String> unexpectedExits) {
    List<RecordRange> listAcknowledgedRanges() {
      return listRanges(feedLogs);
    }
  }

  private static final long START_DELAY_MILLIS = 300;
  private static final long POLL_MILLIS = 100;
  private static final long SUPERVISION_INTERVAL_MILLIS = 1000;

  /** Records that are still not visible after this long without a new batch count as lost. */
  private static final long VISIBILITY_TIMEOUT_MILLIS = 120_000;

  /** The same, if some manifests were unavailable and so cannot show that all is visible. */
  private static final long QUIESCENCE_MILLIS = 15_000;

  /** How long after the last phase the logs of a distributed feed may take to appear. */
  private static final long FEED_LOG_TIMEOUT_MILLIS = 900_000;

  private final ClusterUnderTest cluster;
  private final LedgerClient ledger;
  private final BenchmarkOptions options;
  private final ProgressLog progress;
  private final TrafficModel model;
  private final Violations violations;
  private final ManifestAudit audit;
  private long nextProgressMillis;

  LoadRun(
      ClusterUnderTest cluster,
      LedgerClient ledger,
      BenchmarkOptions options,
      ProgressLog progress,
      TrafficModel model,
      Violations violations) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.options = options;
    this.progress = progress;
    this.model = model;
    this.violations = violations;
    audit = new ManifestAudit(model, cluster.getSpec().partitionCount(), violations);
    nextProgressMillis = progress.intervalMillis();
  }

  /** Runs the feed on this machine. */
  Observations runLoad(LedgerReads ledgerReads, LedgerClient.Status initialStatus)
      throws IOException, InterruptedException {
    try (FeedProcesses feed = new FeedProcesses()) {
      progress.logMessage("Connecting %,d sites...".formatted(model.getTraffic().siteCount()));
      feed.connectSites(
          model.getPlan(), FeedPart.WHOLE, cluster, options.feedProcessCount(), options.feedCpus());
      long startEpochMillis = System.currentTimeMillis() + START_DELAY_MILLIS;
      feed.startSending(startEpochMillis);
      return observeLoad(
          feed, feed.listPids(), new RunClock(startEpochMillis), ledgerReads, initialStatus);
    }
  }

  /** Observes the load of a feed on other machines. */
  Observations observeDistributedLoad(
      DistributedFeed.Logs logs, LedgerReads ledgerReads, LedgerClient.Status initialStatus)
      throws IOException, InterruptedException {
    RunClock clock = logs.feed().createClock("the checker was ready");
    progress.logMessage(
        "Waiting for the feed, which starts at %s...".formatted(logs.feed().startTime()));
    long deadlineMillis = model.getLastEventMillis() + FEED_LOG_TIMEOUT_MILLIS;
    FeedOutput feed =
        new FeedLogFiles(model.getPlan(), logs.files(), () -> clock.getMillis() > deadlineMillis);
    return observeLoad(feed, List.of(), clock, ledgerReads, initialStatus);
  }

  private Observations observeLoad(
      FeedOutput feed,
      List<Long> feedPids,
      RunClock clock,
      LedgerReads ledgerReads,
      LedgerClient.Status initialStatus)
      throws IOException, InterruptedException {
    try (BackgroundTasks tasks = new BackgroundTasks()) {
      LedgerObserver observer = new LedgerObserver(ledger, initialStatus, audit, violations, clock);
      boolean longPoll =
          model.getPlan().faults().isEmpty()
              && ledger.getShardCount() == 1
              && cluster.isTemporary();
      tasks.startTask("ledger status", () -> observer.pollStatus(longPoll));
      tasks.startTask("ledger manifests", observer::readManifests);
      ProcessSampler processes = new ProcessSampler(cluster, feedPids);
      tasks.startTask("process sampling", () -> processes.runSampling(model, clock));
      MetricsSampler metrics =
          new MetricsSampler(cluster, processes, options.timelineMetrics(), options.timelineFile());
      tasks.startTask("metric sampling", () -> metrics.runSampling(model, clock));
      StageSampler stages = new StageSampler(cluster, clock);
      tasks.startTask("stage sampling", stages::runSampling);
      LedgerReadLoad reads = new LedgerReadLoad(ledger, ledgerReads, model, clock, violations);
      startReads(reads, tasks);
      Optional<LocalNodes> nodes =
          cluster.findLocalCluster().map(local -> new LocalNodes(local, processes, clock, tasks));

      while (!feed.isFinished()
          || nodes.filter(LocalNodes::hasPendingFaults).isPresent()
          || clock.getMillis() < model.getLastEventMillis() + POLL_MILLIS) {
        pollOnce(clock, feed, observer, tasks);
      }
      waitUntilVisible(clock, feed, observer, tasks);
      logCounts(clock, feed, observer);
      metrics.sampleNodes(clock.getMillis(), true);
      stages.sampleLeader();
      return new Observations(
          model,
          feed.listLogs(),
          feed.listLogs().stream().mapToLong(FeedLog::countScheduledRecords).sum(),
          audit,
          observer.getVisibleBatch(),
          observer.getRejectedWrites(),
          processes,
          metrics,
          stages,
          reads,
          nodes.map(local -> local.injector.listOutcomes()).orElse(List.of()),
          nodes.map(local -> local.control.listUnexpectedExits()).orElse(List.of()));
    }
  }

  private static List<RecordRange> listRanges(List<FeedLog> logs) {
    return logs.stream().flatMap(log -> log.acknowledgedRanges().stream()).toList();
  }

  private static void startReads(LedgerReadLoad reads, BackgroundTasks tasks) {
    for (int index = 0; index < LedgerReadLoad.LOOKUP_THREAD_COUNT; index++) {
      int threadIndex = index;
      tasks.startTask("ledger lookups", () -> reads.lookUpSubscribers(threadIndex));
    }
    tasks.startTask("ledger scans", reads::scanTotals);
  }

  private void waitUntilVisible(
      RunClock clock, FeedOutput feed, LedgerObserver observer, BackgroundTasks tasks)
      throws IOException, InterruptedException {
    List<RecordRange> acknowledged = listRanges(feed.listLogs());
    long startMillis = clock.getMillis();
    while (audit.countMissingRecords(acknowledged) > 0) {
      long idleMillis = clock.getMillis() - Math.max(startMillis, observer.getLastAdvanceMillis());
      boolean undecidable = audit.getUnavailableManifestCount() > 0 && observer.isAuditCurrent();
      if (idleMillis
          > cluster.getSpec().batchIntervalMillis()
              + (undecidable ? QUIESCENCE_MILLIS : VISIBILITY_TIMEOUT_MILLIS)) {
        return;
      }
      pollOnce(clock, feed, observer, tasks);
    }
    // The outcomes of the last resends follow in later batches.
    long visibleMillis = clock.getMillis();
    while (clock.getMillis() < visibleMillis + QUIESCENCE_MILLIS
        && clock.getMillis() - observer.getLastAdvanceMillis()
            < 2 * cluster.getSpec().batchIntervalMillis()) {
      pollOnce(clock, feed, observer, tasks);
    }
  }

  private void pollOnce(
      RunClock clock, FeedOutput feed, LedgerObserver observer, BackgroundTasks tasks)
      throws IOException, InterruptedException {
    Thread.sleep(POLL_MILLIS);
    tasks.checkFailure();
    if (clock.getMillis() >= nextProgressMillis) {
      nextProgressMillis += progress.intervalMillis();
      logCounts(clock, feed, observer);
    }
  }

  private void logCounts(RunClock clock, FeedOutput feed, LedgerObserver observer) {
    progress.logCounts(
        clock.getMillis(), feed, audit.getVisibleRecords(), observer.getVisibleBatch());
  }

  /** The tasks that need the node processes on this machine. */
  private final class LocalNodes {
    private final NodeControl control;
    private final FaultInjector injector;
    private final Thread faultThread;

    LocalNodes(
        LocalCluster local, ProcessSampler processes, RunClock clock, BackgroundTasks tasks) {
      control = new NodeControl(local, processes::sampleNode);
      injector =
          new FaultInjector(
              local,
              control,
              clock,
              model.getTraffic().seed(),
              event -> progress.logEvent(clock.getMillis(), event));
      faultThread =
          tasks.startTask("faults", () -> injector.runFaults(model.getPlan().faults(), tasks));
      if (options.existingCluster() == null) {
        tasks.startTask("supervision", this::superviseNodes);
      }
      Path profileDirectory = options.profileDirectory();
      if (profileDirectory != null) {
        tasks.startTask(
            "profiling", () -> Profiler.startRecordings(local, model, clock, profileDirectory));
      }
    }

    boolean hasPendingFaults() {
      return faultThread.isAlive();
    }

    private void superviseNodes() throws IOException, InterruptedException {
      while (true) {
        Thread.sleep(SUPERVISION_INTERVAL_MILLIS);
        control.superviseNodes();
      }
    }
  }
}
