package io.tallystream.simulation;

import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.cluster.LedgerReader;
import io.tallystream.simulation.cluster.RetainedOriginals;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.fault.FaultInjector;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.invariant.InvariantChecker;
import io.tallystream.simulation.invariant.WatermarkFollowsSenders;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.model.BlockContents;
import io.tallystream.simulation.model.FaultyJobModel;
import io.tallystream.simulation.model.JobModel;
import io.tallystream.simulation.model.PeriodTotalsModel;
import io.tallystream.simulation.model.SessionTotalsModel;
import io.tallystream.simulation.model.SharedChargesModel;
import io.tallystream.simulation.model.UsageTotalsModel;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.simulation.workload.JobOperator;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;

/** A cluster under load, with every invariant checked while simulated time advances. */
public final class SimulationRun {
  /** The least number of batches that a random run publishes. */
  public static final int MIN_BATCH_COUNT = 60;

  /** The least number of faults in a random run. */
  public static final int MIN_FAULT_COUNT = 5;

  private static final long MAX_FAULT_PHASE_MILLIS = 90_000;
  private static final long LIVENESS_TIMEOUT_MILLIS = 120_000;
  private static final long REPAIR_TIMEOUT_MILLIS = 10_000;
  private static final long WATERMARK_PAUSE_MILLIS = 1_500;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final double LEDGER_LOSS_PROBABILITY = 0.3;
  private static final double FORK_PROBABILITY = 0.1;

  /** A fault at any earlier time justifies these alarms, so they must also end without one. */
  private static final List<String> FAULT_ALARM_CODES =
      List.of(
          "archive_unavailable",
          "backup_overdue",
          "blocks_missing",
          "checkpoint_missing",
          "disk_unreadable",
          "history_forked",
          "history_unverified",
          "input_uncopied",
          "input_unreadable",
          "input_unreported",
          "lineage_missing",
          "ledger_alarms_unknown",
          "ledger_copy_missing",
          "ledger_link_broken",
          "release_stalled",
          "slow_disk",
          "slow_link",
          "worker_disk_full");

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final BatchHistory history;
  private final InvariantChecker checker;
  private final LedgerReader reader;
  private final Faults faults;
  private final JobOperator operator;

  /** Starts the nodes, the sites and a reader of the ledger, and finalizes the new cluster. */
  public SimulationRun(
      Simulator simulator, ClusterShape shape, TrafficProfile profile, JobModel model) {
    this(simulator, shape, profile, model, OptionalLong.of(0));
  }

  /** Without {@code finalizationDelayMillis}, the cluster keeps the base feature level. */
  public SimulationRun(
      Simulator simulator,
      ClusterShape shape,
      TrafficProfile profile,
      JobModel model,
      OptionalLong finalizationDelayMillis) {
    simulator.writeTrace(() -> shape + " " + profile + " " + model.getClass().getSimpleName());
    this.simulator = simulator;
    cluster = new SimulatedCluster(simulator, shape.createSpec(), model);
    cluster.setExternalSink(shape.hasExternalSink());
    workload = new Workload(cluster, profile);
    BlockContents blocks =
        new BlockContents(
            workload.getHistory(), contents -> new DurableState(cluster).addBlocksTo(contents));
    cluster.getMessageFaults().addSendListener(message -> blocks.handleMessage(message.envelope()));
    history =
        new BatchHistory(
            workload.getHistory(),
            model,
            blocks,
            simulator::getNowMillis,
            new RetainedOriginals(cluster, blocks)::checkReject);
    checker = new InvariantChecker(cluster, history);
    reader = new LedgerReader(cluster, history::computeMaxDismissedBytes, checker::checkLedgerRead);
    faults = new Faults(cluster, workload.listHosts());
    operator = new JobOperator(cluster, model);
    cluster.startNodes();
    finalizationDelayMillis.ifPresent(delay -> simulator.schedule(delay, cluster::finalizeUpgrade));
  }

  /** Creates the run whose cluster, job and traffic the simulator's seed selects. */
  public static SimulationRun drawRun(Simulator simulator) {
    ClusterShape shape = ClusterShape.drawShape(simulator);
    TrafficProfile profile = TrafficProfile.drawProfile(simulator, shape);
    boolean allowsStages = shape.getPartitionCount() >= 3 && !shape.hasExternalSink();
    JobModel model =
        switch (simulator.getRandom().nextInt(5)) {
          case 0 -> new PeriodTotalsModel(shape.getPartitionCount());
          case 1 -> new WindowedUsageModel(shape.getPartitionCount());
          case 2 ->
              new SharedChargesModel(
                  simulator.getRandom().nextBoolean(), shape.getPartitionCount());
          case 3 -> new FaultyJobModel(allowsStages && simulator.getSeed() % 3 == 1);
          default ->
              allowsStages && simulator.getSeed() % 3 != 0
                  ? new SessionTotalsModel(shape.getPartitionCount())
                  : new UsageTotalsModel();
        };
    OptionalLong finalizationDelayMillis =
        switch (Math.floorMod(simulator.getSeed(), 7)) {
          case 0 -> OptionalLong.empty();
          case 1 -> OptionalLong.of(simulator.drawLogUniform(1_000, MAX_FAULT_PHASE_MILLIS));
          default -> OptionalLong.of(0);
        };
    return new SimulationRun(simulator, shape, profile, model, finalizationDelayMillis);
  }

  /**
   * Injects random faults, ends them, calls {@link #finishRun}, and fences a cluster that has an
   * archive.
   */
  public void runWithRandomFaults() {
    runWithRandomFaults(() -> {});
  }

  /** Also runs {@code lastPhase}, while the cluster still accepts input. */
  public void runWithRandomFaults(Runnable lastPhase) {
    workload.enableSpools();
    FaultInjector injector = new FaultInjector(cluster, faults, checker::auditRepairedState);
    operator.startDismissals();
    ArchivePhase archive = new ArchivePhase(this);
    archive.startFaults();
    long faultCount = simulator.drawLogUniform(MIN_FAULT_COUNT, 4L * MIN_FAULT_COUNT);
    simulator.runAtMost(
        MAX_FAULT_PHASE_MILLIS,
        () ->
            injector.getFaultCount() >= faultCount && history.getPlannedBatch() >= MIN_BATCH_COUNT);
    waitUntil("the minimum number of faults", () -> injector.getFaultCount() >= MIN_FAULT_COUNT);
    simulator.writeTrace(() -> "liveness phase");
    injector.stopFaults();
    archive.stopFaults();
    waitUntil("the minimum number of batches", () -> getPublishedBatch() >= MIN_BATCH_COUNT);
    if (simulator.drawChance(FORK_PROBABILITY)) {
      new ForkPhase(this).runPhase();
    }
    if (simulator.drawChance(LEDGER_LOSS_PROBABILITY)) {
      new LedgerLossPhase(this).runPhase();
    }
    stopInput();
    // Until it has read its disk, a worker may hold the only intact copy of an acknowledged block.
    waitUntil(
        "the end of each worker's startup",
        () -> faults.listHosts(Role.WORKER).stream().noneMatch(SimulatedHost::isStarting));
    waitUntil("a pause without unplanned blocks", this::runPause);
    long batchAfterPause = history.getPlannedBatch() + 1;
    finishRun();
    simulator.schedule(
        0, () -> new WatermarkFollowsSenders(history).checkBatchAfterPause(batchAfterPause));
    simulator.runFor(0);
    waitUntil("the end of the alarms about faults", () -> !hasFaultAlarm());
    lastPhase.run();
    archive.finishPhase();
  }

  /**
   * Requires that all input is acknowledged and billed and that repair finishes, bills one more
   * record per subscriber, and compares the whole ledger with the model.
   */
  public void finishRun() {
    stopInput();
    workload.sendRecordPerSubscriber();
    waitUntilDrained();
    waitUntil("the end of the resize", () -> !faults.getResizer().isResizing());
    waitUntil("fully_replicated", cluster::isFullyReplicated);
    waitUntilDrained();
    long finalBatch = history.getPlannedBatch();
    reader.startFinalReads(finalBatch, history::hasRejects);
    waitUntil("the final reads of the ledger", reader::hasFinishedFinalReads);
    // Inside an event, a violation is reported with its seed.
    simulator.schedule(0, () -> checker.checkFinalState(finalBatch));
    simulator.runFor(0);
  }

  /** Runs until {@code condition} holds; a timeout is a violation of liveness. */
  public void waitUntil(String description, BooleanSupplier condition) {
    long deadlineMillis = simulator.getNowMillis() + LIVENESS_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      if (simulator.getNowMillis() > deadlineMillis) {
        simulator.reportFailure(
            new AssertionError(
                "Liveness: timed out waiting for %s; %s".formatted(description, describeState())));
      }
      simulator.runFor(POLL_INTERVAL_MILLIS);
    }
  }

  /** Runs until {@code count} more batches are published. */
  public void waitForBatches(int count) {
    long expectedBatch = getPublishedBatch() + count;
    waitUntil("publishedBatch=" + expectedBatch, () -> getPublishedBatch() >= expectedBatch);
  }

  /** From now on, the operator submits only the upgrades that end a stall. */
  void stopCommands() {
    operator.stopCommands();
  }

  /**
   * Requires {@code fully_replicated} under load. A block that a replica refuses awaits repair, so
   * the status may stay false if replicas refuse blocks continuously up to the timeout. Releases
   * must then have continued, and the status must follow the end of the input within seconds.
   */
  void waitForFullReplication() {
    long plannedBatch = history.getPlannedBatch();
    long deadlineMillis = simulator.getNowMillis() + LIVENESS_TIMEOUT_MILLIS;
    ReplicaRefusals refusals = new ReplicaRefusals(cluster);
    waitUntil(
        "fully_replicated",
        () ->
            cluster.isFullyReplicated()
                || (simulator.getNowMillis() > deadlineMillis
                    && refusals.isContinuous()
                    && history.getReleasedBatch() > plannedBatch));
    if (simulator.getNowMillis() > deadlineMillis) {
      simulator.countOccurrence("input_paused_for_repair");
      workload.setProducing(false);
      waitUntilAcknowledged();
      simulator.runUntil(
          "fully_replicated without input", REPAIR_TIMEOUT_MILLIS, cluster::isFullyReplicated);
      workload.setProducing(true);
    }
  }

  /** Checks now what the workers' disks would hold after a power loss. */
  public void auditDurableState() {
    checker.auditDurableState();
  }

  /** Checks a read of a restored copy of this cluster. */
  void checkLedgerRead(LedgerRead read) {
    checker.checkLedgerRead(read);
  }

  boolean hasStoppedCommands() {
    return operator.isStopped();
  }

  public long getPublishedBatch() {
    return checker.getPublishedBatch();
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public Workload getWorkload() {
    return workload;
  }

  public BatchHistory getHistory() {
    return history;
  }

  public Faults getFaults() {
    return faults;
  }

  /** Returns how often each fault occurred and each counter of the nodes was incremented. */
  public SortedMap<String, Long> getCoverage() {
    SortedMap<String, Long> coverage = simulator.getOccurrenceCounts();
    coverage.putAll(cluster.sumCounters());
    coverage.put("published_batches", getPublishedBatch());
    coverage.put("unfinished_sweep", history.countUnfinishedSweeps());
    return coverage;
  }

  private boolean hasFaultAlarm() {
    return cluster.findLeader().stream()
        .flatMap(leader -> leader.status().alarmDetails().stream())
        .anyMatch(alarm -> FAULT_ALARM_CODES.contains(alarm.code()));
  }

  private void stopInput() {
    operator.stopCommands();
    workload.setProducing(false);
    waitUntilDrained();
  }

  /** Returns false if unplanned blocks of resends may have held the watermark during the pause. */
  private boolean runPause() {
    long plannedBatch = history.getPlannedBatch();
    simulator.runFor(WATERMARK_PAUSE_MILLIS + 4 * cluster.getSpec().batchIntervalMillis());
    List<RunList> unplannedRuns = new ArrayList<>();
    new DurableState(cluster)
        .visitBlockRuns(history::getPlannedBlocks, (domain, runs) -> unplannedRuns.add(runs));
    return history.getPlannedBatch() == plannedBatch && unplannedRuns.isEmpty();
  }

  private void waitUntilAcknowledged() {
    waitUntil(
        "all records to be acknowledged",
        () -> workload.getHistory().getUnacknowledgedCount() == 0);
  }

  private void waitUntilDrained() {
    waitUntilAcknowledged();
    waitUntil("all acknowledged records to be planned", () -> countUnplannedRecords() == 0);
    waitUntil(
        "all resends to be compared and all batches to be published",
        () ->
            history.getExclusions().listPending().isEmpty()
                && getPublishedBatch() == history.getPlannedBatch());
  }

  long countUnplannedRecords() {
    return workload.getHistory().streamRecords().filter(record -> !record.isPlanned()).count();
  }

  private String describeState() {
    return "plannedBatch=%d, publishedBatch=%d, releasedBatch=%d, unacknowledgedCount=%d, leader=%s"
        .formatted(
            history.getPlannedBatch(),
            getPublishedBatch(),
            history.getReleasedBatch(),
            workload.getHistory().getUnacknowledgedCount(),
            cluster
                .findLeader()
                .map(
                    leader ->
                        "%s: %s %s %s"
                            .formatted(
                                leader.node(),
                                leader.status().waitingFor(),
                                leader.status().alarms(),
                                leader.status().workers().stream()
                                    .map(
                                        worker ->
                                            worker.name() + (worker.live() ? "" : " unreachable"))
                                    .toList()))
                .orElse("none"));
  }
}
