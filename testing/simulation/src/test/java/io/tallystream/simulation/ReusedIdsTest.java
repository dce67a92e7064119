package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Metrics;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.context.StorageSettings;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Sites resend, edit and reuse ids throughout; the model checks the outcome of every copy. */
class ReusedIdsTest extends ScenarioTestBase {
  ReusedIdsTest() {
    traffic = new TrafficProfile(3, 30, 8, 100, 0.5, 0.1, 0.1, 0, false, 0.05, 0, 0, 0);
  }

  @SeededTest
  void provesEveryResendAfterReleaseRestartAndLossOfWorker(long seed) {
    startCluster(seed);
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() >= 10);
    faults.cutPower(cluster.listNodes(Role.WORKER)).endFault();
    run.waitForBatches(10);
    wipeNodes(List.of(getWorker(0)));
    run.waitForBatches(30);
    run.finishRun();

    assertThat(run.getHistory().listRejectReasons())
        .contains("sequence_conflict")
        .doesNotContain("unverified_duplicate");
  }

  @SeededTest
  void provesEveryResendAfterAllDisksWereReplacedInTurn(long seed) {
    checkResendsAfterReplacements(seed, worker -> wipeNodes(List.of(worker)));
  }

  @SeededTest
  void provesEveryResendAfterAllWorkersWereReplacedInTurn(long seed) {
    checkResendsAfterReplacements(
        seed,
        worker -> {
          faults.getResizer().addWorker(worker.getSpec().domain());
          run.waitUntil("the addition", () -> !faults.getResizer().isResizing());
          faults.getResizer().removeWorker(worker);
          run.waitUntil("the removal", () -> !faults.getResizer().isResizing());
        });
  }

  @SeededTest
  void provesEveryResendAfterOneOfTwoDisksWasWipedAndTheOtherCorrupted(long seed) {
    shape.setWorkerCount(2);
    startCluster(seed);
    Faults.ActiveFault outage =
        faults.withholdMessages(message -> message.envelope().hasCopyQuery());
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() >= 30);
    run.getWorkload().setProducing(false);
    wipeNodes(List.of(getWorker(0)));
    simulator.runFor(2_500);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    cluster.getDamagedDomains().clear();

    SimulatedNode corrupted = getWorker(1);
    recordDamage(corrupted);
    corrupted.recordLatentDamage();
    for (int count = 0; count < 100; count++) {
      corrupted.getHost().getDisk().flipRandomBit(name -> name.contains("block"));
    }
    outage.endFault();
    run.finishRun();

    assertThat(run.getHistory().listRejectReasons()).doesNotContain("unverified_duplicate");
    assertThat(getCount("block_log_damage_total")).isPositive();
  }

  @SeededTest
  void provesEveryResendAfterReadsFailedDuringTheSearchForOriginals(long seed) {
    startCluster(seed);
    Faults.ActiveFault outage =
        faults.withholdMessages(message -> message.envelope().hasCopyQuery());
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() >= 10);
    // A restart empties the cache of the blocks' ids.
    faults.killNodes(cluster.listNodes(Role.WORKER)).endFault();
    run.waitForBatches(5);
    setUnreadablePages(Role.WORKER, (name, pageIndex) -> name.startsWith("block-"));
    outage.endFault();
    simulator.runFor(10_000);
    setUnreadablePages(Role.WORKER, (name, pageIndex) -> false);

    run.finishRun();

    assertThat(getCount("block_log_read_errors_total")).isPositive();
    assertThat(run.getHistory().listRejectReasons()).doesNotContain("unverified_duplicate");
  }

  /** Keeps resends pending until every worker that first stored their originals is replaced. */
  private void checkResendsAfterReplacements(long seed, Consumer<SimulatedNode> replaceWorker) {
    startCluster(seed);
    Faults.ActiveFault outage =
        faults.withholdMessages(message -> message.envelope().hasCopyQuery());
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() >= 10);
    run.getWorkload().setProducing(false);
    for (SimulatedNode worker : cluster.listNodes(Role.WORKER)) {
      replaceWorker.accept(worker);
      cluster.getSimulator().runFor(2_500);
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      cluster.getDamagedDomains().clear();
    }
    outage.endFault();
    run.finishRun();
    assertThat(run.getHistory().listRejectReasons())
        .contains("sequence_conflict")
        .doesNotContain("unverified_duplicate");
  }

  @SeededTest
  void rejectsResendsWhoseOriginalsAreGoneAndReplaysTheSameOutcomes(long seed) {
    shape.putSetting(StorageSettings.RETAINED_BLOCK_BYTES, 0);
    startCluster(seed);
    run.waitForBatches(40);
    wipeNodes(cluster.listNodes(Role.LEDGER).subList(0, 1));
    run.waitForBatches(10);
    run.finishRun();

    assertThat(run.getHistory().listRejectReasons()).contains("unverified_duplicate");
  }

  @SeededTest
  void publishesAndKeepsTheirBlocksWhileResendsCannotBeCompared(long seed) {
    startCluster(seed);
    Faults.ActiveFault outage =
        faults.withholdMessages(message -> message.envelope().hasResendReport());
    long plannedBatch = run.getHistory().getPlannedBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() >= plannedBatch + 20);
    faults.killNodes(List.of(getLeader())).endFault();
    wipeNodes(List.of(getWorker(1)));
    run.waitForBatches(10);
    assertThat(run.getHistory().getExclusions().listPending()).hasSizeGreaterThan(20);

    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void newLeaderReportsTheTotalsOfAllBatches(long seed) {
    startCluster(seed);
    run.waitForBatches(20);
    faults.killNodes(List.of(getLeader())).endFault();
    run.waitForBatches(10);
    run.finishRun();

    long excludedCount =
        LongStream.rangeClosed(1, run.getHistory().getPlannedBatch())
            .map(batch -> run.getHistory().getPlan(batch).getManifest().getDuplicateCount())
            .sum();
    long conflictCount =
        Collections.frequency(run.getHistory().listRejectReasons(), "sequence_conflict");
    Metrics metrics = getLeader().getHost().getEnvironment().getMetrics();
    assertThat(metrics.getMetric("sequence_conflicts_total", "").value().get())
        .isPositive()
        .isEqualTo(conflictCount);
    assertThat(metrics.getMetric("duplicate_records_total", "").value().get())
        .isEqualTo(excludedCount - conflictCount);
  }
}
