package io.tallystream.benchmarks;

import io.tallystream.benchmarks.check.LedgerClient;
import io.tallystream.benchmarks.check.TotalsChecker;
import io.tallystream.benchmarks.check.Violations;
import io.tallystream.benchmarks.fault.Firewall;
import io.tallystream.benchmarks.measure.Profiler;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.benchmarks.system.Commands;
import io.tallystream.benchmarks.traffic.RunPlan;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.benchmarks.workload.Workload.ClusterShape;
import io.tallystream.benchmarks.workload.Workload.LedgerReads;
import io.tallystream.benchmarks.workload.Workload.TotalsModel;
import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.postgresql.Database;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs one workload from cluster start to report, and cleans up, also on SIGTERM. */
public final class Benchmark {
  private static final long CLEANUP_TIMEOUT_SECONDS = 20;
  private static final long LEDGER_TIMEOUT_MILLIS = 30_000;
  private static final long POLL_MILLIS = 100;

  /** Stream ids stay below 2^53, so that every JSON reader keeps them exact. */
  private static final long STREAM_ID_BOUND = 1L << 52;

  private final Workload workload;
  private final BenchmarkOptions options;
  private final ProgressLog progress;
  private final ClusterUnderTest cluster;
  private final LedgerClient ledger;
  private final Violations violations = new Violations();
  private final List<String> ignoredFields;

  private Benchmark(
      Workload workload, BenchmarkOptions options, ProgressLog progress, ClusterUnderTest cluster) {
    this.workload = workload;
    this.options = options;
    this.progress = progress;
    this.cluster = cluster;
    ledger =
        new LedgerClient(
            cluster.listEndpoints(Role.LEDGER, NodeSpec::getHttpEndpoint), cluster.getReaderTls());
    ignoredFields = new ArrayList<>(workload.ignoredFields());
  }

  /** Returns whether the workload must run inside a {@code NetworkNamespace}. */
  public static boolean needsNamespace(Workload workload, BenchmarkOptions options) {
    return options.existingCluster() == null
        && workload.faults().stream().anyMatch(fault -> fault.action() == Fault.Action.ISOLATE);
  }

  public static Report runWorkload(
      Workload workload, BenchmarkOptions options, ProgressLog progress)
      throws IOException, InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    try (ClusterUnderTest cluster = openCluster(workload, options)) {
      Thread owner = Thread.currentThread();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> abortRun(owner, finished, cluster)));
      boolean healthy = false;
      try {
        Report report = new Benchmark(workload, options, progress, cluster).runOnCluster();
        healthy = report.isHealthy();
        return report;
      } catch (InterruptedException terminated) {
        healthy = true;
        throw terminated;
      } finally {
        // A pending interrupt would abort the wait for the nodes' exit.
        boolean interrupted = Thread.interrupted();
        if (options.keepLogs() || !(healthy || interrupted)) {
          progress.logMessage("The nodes' logs are in " + cluster.retainLogs());
        }
      }
    } finally {
      finished.countDown();
    }
  }

  private static void abortRun(Thread owner, CountDownLatch finished, ClusterUnderTest cluster) {
    try {
      if (finished.getCount() > 0) {
        owner.interrupt();
        finished.await(CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        cluster.close();
      }
    } catch (IOException | InterruptedException failure) {
      System.err.println("Cannot clean up: " + failure);
    }
  }

  private static ClusterUnderTest openCluster(Workload workload, BenchmarkOptions options)
      throws IOException {
    List<String> jvmOptions = new ArrayList<>(options.nodeJvmOptions());
    if (options.profileDirectory() != null) {
      jvmOptions.addAll(Profiler.JVM_OPTIONS);
    }
    LaunchOptions launchOptions =
        new LaunchOptions(
            node -> Commands.createPinningPrefix(options.nodeCpus()), node -> jvmOptions);
    Path existingCluster = options.existingCluster();
    Database database = options.ledgerDatabase();
    if (database != null && (existingCluster != null || needsNamespace(workload, options))) {
      throw new ConfigurationException(
          "--ledger cannot be combined with --cluster, or with isolate faults, whose network namespace cannot reach the database");
    }
    if (existingCluster != null) {
      return ClusterUnderTest.openCluster(existingCluster, launchOptions);
    }
    if (options.feedLogs() != null) {
      throw new ConfigurationException("--feed-log requires --cluster");
    }
    ClusterShape shape = workload.cluster();
    ClusterTemplate template =
        new ClusterTemplate()
            .setWorkerCount(shape.workerCount())
            .setSingleCopy(shape.workerCount() == 1)
            .setCoordinatorCount(shape.coordinatorCount())
            .setLedgerShardCount(shape.ledgerShardCount())
            .setPartitionCount(shape.partitionCount())
            .setBatchInterval(Duration.ofMillis(shape.batchIntervalMillis()))
            .setJob(new JobConfig(shape.job(), options.jobOptions(), options.jobClasspath()))
            .setLedgerDatabase(database == null ? null : database.withNewSchema())
            .setTls(shape.tls())
            .putSettings(shape.settings());
    if (needsNamespace(workload, options)) {
      template.setHostResolver(Firewall::getNodeAddress);
    }
    template.setBasePort(
        options.basePort() > 0 ? options.basePort() : Ports.findFreeRange(template.getPortCount()));
    return ClusterUnderTest.createCluster(options.parentDirectory(), template, launchOptions);
  }

  private Report runOnCluster() throws IOException, InterruptedException {
    List<Fault> faults = workload.faults();
    if (options.existingCluster() != null) {
      compareShape();
      faults = faults.stream().filter(this::checkApplicable).toList();
    }
    ignoredFields.forEach(field -> progress.logMessage("Ignored field: " + field));
    long startNanos = System.nanoTime();
    if (options.existingCluster() == null) {
      progress.logMessage("Starting %d nodes...".formatted(cluster.getSpec().nodes().size()));
      cluster.findLocalCluster().ifPresent(LocalCluster::startCluster);
    }
    LedgerClient.Status initialStatus = waitForLedger();
    Duration startTime = Duration.ofNanos(System.nanoTime() - startNanos);

    Traffic traffic = workload.traffic();
    Traffic probe = traffic.createProbe();
    DistributedFeed.Logs feedLogs = options.feedLogs();
    RunPlan plan =
        feedLogs != null
            ? feedLogs.feed().createPlan(workload)
            : createPlan(traffic, faults, traffic.getFirstEventTime(System.currentTimeMillis()));
    long firstEventTime = plan.eventTimeStartMillis();
    long probeEventTime = firstEventTime + traffic.getDurationMillis();
    TotalsChecker checker =
        createChecker(firstEventTime, probeEventTime + probe.getDurationMillis(), initialStatus);

    LoadRun.Observations run =
        feedLogs != null
            ? createRun(plan)
                .observeDistributedLoad(feedLogs, workload.ledgerReads(), waitForLedger())
            : createRun(plan).runLoad(workload.ledgerReads(), waitForLedger());
    List<Reconciliation> reconciliations = new ArrayList<>(List.of(reconcileRun(run, checker)));
    if (workload.finalProbe()) {
      progress.logMessage("Sending one more record for every key...");
      LoadRun.Observations probeRun =
          createRun(createPlan(probe, List.of(), probeEventTime))
              .runLoad(new LedgerReads(0, 0), waitForLedger());
      reconciliations.add(reconcileRun(probeRun, checker));
      if (probeRun.scheduledRecords() != reconciliations.get(1).acknowledgedRecords()) {
        violations.addViolation("the final probe was not acknowledged in full");
      }
    }
    return new ReportBuilder(workload, run)
        .buildReport(reconciliations, violations.listDescriptions(), ignoredFields, startTime);
  }

  private @Nullable TotalsChecker createChecker(
      long firstEventTime, long lastEventTime, LedgerClient.Status initialStatus) {
    if (workload.totalsModel() == TotalsModel.NONE) {
      progress.logMessage("The job's totals are not checked; see expected_totals in the manual.");
      return null;
    }
    TotalsChecker checker =
        new TotalsChecker(
            ledger,
            cluster.getSpec().partitionCount(),
            workload.traffic(),
            workload.totalsModel(),
            firstEventTime,
            lastEventTime,
            violations);
    if (initialStatus.visibleBatch() > 0) {
      progress.logMessage("Reading the ledger's present totals...");
      checker.adoptLedgerTotals();
    }
    return checker;
  }

  private static RunPlan createPlan(Traffic traffic, List<Fault> faults, long firstEventTime) {
    long firstStreamId = ThreadLocalRandom.current().nextLong(STREAM_ID_BOUND);
    return new RunPlan(traffic, faults, firstStreamId, firstEventTime);
  }

  private LoadRun createRun(RunPlan plan) {
    return new LoadRun(cluster, ledger, options, progress, new TrafficModel(plan), violations);
  }

  private Reconciliation reconcileRun(LoadRun.Observations run, @Nullable TotalsChecker checker)
      throws IOException, InterruptedException {
    progress.logMessage("Checking every total...");
    long startNanos = System.nanoTime();
    waitForLedger();
    Reconciliation reconciliation = Reconciliation.reconcileRun(run, checker, violations);
    progress.logMessage(
        "Checked %,d keys in %.1f s."
            .formatted(reconciliation.checkedKeys(), (System.nanoTime() - startNanos) / 1e9));
    return reconciliation;
  }

  private LedgerClient.Status waitForLedger() throws IOException, InterruptedException {
    for (long waitedMillis = 0; ; waitedMillis += POLL_MILLIS) {
      try {
        return ledger.fetchStatus(0);
      } catch (IOException failure) {
        if (waitedMillis >= LEDGER_TIMEOUT_MILLIS) {
          throw new IOException("the ledger does not answer: " + failure.getMessage(), failure);
        }
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Refuses an existing cluster with another job, and notes the other differences as ignored. */
  private void compareShape() {
    ClusterShape shape = workload.cluster();
    ClusterSpec spec = cluster.getSpec();
    String job = cluster.getConfig().job().name();
    if (!job.equals(shape.job())) {
      throw new ConfigurationException(
          "the workload has job=%s, but the cluster runs %s".formatted(shape.job(), job));
    }
    ignoreIfDifferent("workers", shape.workerCount(), spec.getNodes(Role.WORKER).size());
    ignoreIfDifferent(
        "coordinators", shape.coordinatorCount(), spec.getNodes(Role.COORDINATOR).size());
    ignoreIfDifferent("ledger_shards", shape.ledgerShardCount(), ledger.getShardCount());
    ignoreIfDifferent("partitions", shape.partitionCount(), spec.partitionCount());
    ignoreIfDifferent("batch_interval_ms", shape.batchIntervalMillis(), spec.batchIntervalMillis());
    shape.settings().keySet().forEach(name -> ignoredFields.add("settings." + name));
  }

  private void ignoreIfDifferent(String field, long workloadValue, long clusterValue) {
    if (workloadValue != clusterValue) {
      ignoredFields.add(field);
    }
  }

  /** An existing cluster has no firewall of its own, and its data is never damaged. */
  private boolean checkApplicable(Fault fault) {
    boolean applicable =
        switch (fault.action()) {
          case DISCONNECT_SITES -> true;
          case KILL, PAUSE -> cluster.findLocalCluster().isPresent() && options.feedLogs() == null;
          default -> false;
        };
    if (!applicable) {
      ignoredFields.add(
          "faults: %s at_s=%s".formatted(fault.getLabel(), fault.atMillis() / 1000.0));
    }
    return applicable;
  }
}
