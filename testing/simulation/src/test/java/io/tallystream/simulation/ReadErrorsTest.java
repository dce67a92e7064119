package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.worker.context.StorageSettings;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that fail with an I/O error, for a while or on a bad sector, lose nothing. */
class ReadErrorsTest extends ScenarioTestBase {
  @SeededTest
  void billsUnplannedBlocksAfterAllReadsFailed(long seed) {
    shape.putSetting(StorageSettings.SCRUB_INTERVAL_MILLIS, 1_000);
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    setUnreadablePages(Role.WORKER, (name, pageIndex) -> true);
    simulator.runFor(10_000);
    outage.endFault();
    waitForAlarm("Reads fail on worker-0");
    simulator.runFor(20_000);
    assertThat(cluster.isFullyReplicated()).isFalse();

    setUnreadablePages(Role.WORKER, (name, pageIndex) -> false);

    run.finishRun();
  }

  @SeededTest
  void startsAndRepairsEachRoleWithBadSectorInEveryFile(long seed) {
    startCluster(seed);
    for (Role role : Role.values()) {
      SimulatedNode node = cluster.listNodes(role).get(0);
      ActiveFault outage =
          faults.killNodes(role == Role.WORKER ? List.of(node, getLeader()) : List.of(node));
      recordDamage(node);
      SimulatedDisk disk = node.getHost().getDisk();
      List<String> names = disk.listFiles();
      disk.setUnreadablePages((name, pageIndex) -> names.contains(name) && pageIndex == 0);
      simulator.runFor(1_000);
      outage.endFault();

      run.waitForBatches(5);
      if (role == Role.WORKER) {
        replaceDisksAfterRepair(List.of(node));
      }
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      cluster.getDamagedDomains().clear();
    }
    run.finishRun();
  }

  @SeededTest
  void repairsWorkerWithBadSectorInEveryFileUnderOneLeaderAndKeepsItsBlockFile(long seed) {
    startCluster(seed);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    simulator.runFor(2_000);
    SimulatedNode worker = getWorker(0);
    ActiveFault outage = faults.killNodes(List.of(worker));
    recordDamage(worker);
    SimulatedDisk disk = worker.getHost().getDisk();
    List<String> names = disk.listFiles();
    disk.setUnreadablePages((name, pageIndex) -> names.contains(name) && pageIndex == 0);
    simulator.runFor(1_000);
    outage.endFault();

    waitForAlarm("Repair has replaced every block");
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    cluster.getDamagedDomains().clear();
    long plannedBatch = run.getHistory().getPlannedBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() >= plannedBatch);
    faults.killNodes(List.of(worker)).endFault();
    simulator.runFor(40_000);

    assertThat(disk.listFiles())
        .contains(
            Collections.max(names.stream().filter(name -> name.startsWith("block-")).toList()));
    waitForAlarm("Reads fail on worker-0");
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    disk.setUnreadablePages((name, pageIndex) -> false);
    wipeNodes(List.of(worker));
    run.finishRun();
  }

  @SeededTest
  void keepsFileWithBadSectorAfterRepair(long seed) {
    startCluster(seed);
    List<String> names = restartWithBadSectors(getWorker(0));

    long plannedBatch = run.getHistory().getPlannedBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() >= plannedBatch);
    faults.killNodes(List.of(getWorker(0))).endFault();
    simulator.runFor(40_000);

    // Earlier files may have a summary, which lists all their records.
    assertThat(getWorker(0).getHost().getDisk().listFiles()).contains(Collections.max(names));
    waitForAlarm("Reads fail on worker-0");
    replaceDisksAfterRepair(List.of(getWorker(0)));
    run.finishRun();
  }

  @SeededTest
  void keepsMetadataLogThatNoCoordinatorCouldRead(long seed) {
    startCluster(seed);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    ActiveFault outage = faults.killNodes(coordinators);
    setUnreadablePages(Role.COORDINATOR, (name, pageIndex) -> name.startsWith("metadata-log"));
    outage.endFault();
    simulator.runFor(20_000);
    assertThat(cluster.findLeader()).isEmpty();

    setUnreadablePages(Role.COORDINATOR, (name, pageIndex) -> false);
    simulator.runFor(45_000);

    run.waitForBatches(5);
    run.finishRun();
  }

  @SeededTest
  void repairsBadSectorsThatTwoDomainsFindInTurn(long seed) {
    startCluster(seed);
    for (SimulatedNode worker : List.of(getWorker(0), getWorker(1))) {
      restartWithBadSectors(worker);
    }
    faults.killNodes(cluster.listNodes(Role.WORKER)).endFault();
    run.waitForBatches(5);
    replaceDisksAfterRepair(List.of(getWorker(0), getWorker(1)));
    run.finishRun();
  }

  @SeededTest
  void reportsIncompleteRepairWhileBadSectorMayHideTheOnlyCopy(long seed) {
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    ActiveFault thirdWorkerOutage = faults.killNodes(List.of(getWorker(2)));
    simulator.runFor(3_000);
    ActiveFault restart = faults.killNodes(List.of(getWorker(0)));
    wipeNodes(List.of(getWorker(1)));
    SimulatedDisk disk = getWorker(0).getHost().getDisk();
    List<String> names =
        disk.listFiles().stream().filter(name -> name.startsWith("block-")).toList();
    disk.setUnreadablePages((name, pageIndex) -> names.contains(name));
    List.of(restart, thirdWorkerOutage, outage).forEach(ActiveFault::endFault);
    simulator.runFor(20_000);
    faults.killNodes(List.of(getWorker(1), getLeader())).endFault();
    simulator.runFor(20_000);

    assertThat(cluster.isFullyReplicated()).isFalse();
    assertThat(waitForAlarm("Reads fail on worker-0")).contains("only copy");
    waitForAlarm("Reads fail on disks that may hold every copy");

    disk.setUnreadablePages((name, pageIndex) -> false);
    faults.killNodes(List.of(getWorker(0))).endFault();
    run.finishRun();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsIncompleteRepairBesideRolledBackOrCorruptDisk(boolean isRolledBack) {
    startCluster(1);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    ActiveFault thirdWorkerOutage = faults.killNodes(List.of(getWorker(2)));
    SimulatedDisk secondDisk = getWorker(1).getHost().getDisk();
    SimulatedDisk.Image oldImage = secondDisk.copyImage();
    simulator.runFor(3_000);
    ActiveFault restart = faults.killNodes(List.of(getWorker(0), getWorker(1)));
    recordDamage(getWorker(1));
    if (isRolledBack) {
      secondDisk.restoreImage(oldImage);
    } else {
      for (int flipCount = 0; flipCount < 300; flipCount++) {
        secondDisk.flipRandomBit(name -> name.startsWith("block-"));
      }
    }
    SimulatedDisk disk = getWorker(0).getHost().getDisk();
    List<String> names = disk.listFiles();
    disk.setUnreadablePages((name, pageIndex) -> name.startsWith("block-") && names.contains(name));
    List.of(restart, thirdWorkerOutage, outage).forEach(ActiveFault::endFault);
    simulator.runFor(40_000);

    assertThat(cluster.isFullyReplicated()).isFalse();
    disk.setUnreadablePages((name, pageIndex) -> false);
    faults.killNodes(List.of(getWorker(0))).endFault();
    run.finishRun();
  }

  @SeededTest
  void repairsBadSectorAfterRestartOfAllWorkersAndEarlierDiskReplacement(long seed) {
    startCluster(seed);
    wipeNodes(List.of(getWorker(1)));
    simulator.runFor(20_000);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    cluster.getDamagedDomains().clear();

    faults.killNodes(List.of(getWorker(1), getWorker(2))).endFault();
    startWithBadSectors(getWorker(0), faults.killNodes(List.of(getWorker(0))));
    waitForRepairBesideBadSector();
    cluster.getDamagedDomains().clear();
    simulator.runFor(2_000);

    replaceDisksAfterRepair(List.of(getWorker(0)));
    run.finishRun();
  }

  @SeededTest
  void restoresFullReplicationBesideBadSectorsWhileOtherDomainsRun(long seed) {
    startCluster(seed);
    for (SimulatedNode worker : List.of(getWorker(0), getWorker(1))) {
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      simulator.runFor(2_000);
      startWithBadSectors(worker, faults.killNodes(List.of(worker)));

      waitForAlarm("Reads fail on " + worker.getSpec().name());
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      cluster.getDamagedDomains().clear();
    }
    simulator.runFor(2_000);

    faults.killNodes(List.of(getWorker(0), getWorker(2), getLeader())).endFault();
    run.waitForBatches(5);

    waitForAlarm("Repair has replaced every block");
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    for (SimulatedNode worker : List.of(getWorker(0), getWorker(1))) {
      worker.getHost().getDisk().setUnreadablePages((name, pageIndex) -> false);
      faults.killNodes(List.of(worker)).endFault();
    }
    run.finishRun();
  }

  /**
   * Returns the names of the block files, once repair is complete. The leader restarts too, so the
   * next one cannot rule out that another domain has lost a copy.
   */
  private List<String> restartWithBadSectors(SimulatedNode worker) {
    List<String> names =
        startWithBadSectors(worker, faults.killNodes(List.of(worker, getLeader())));
    waitForRepairBesideBadSector();
    cluster.getDamagedDomains().clear();
    simulator.runFor(2_000);
    return names;
  }

  private List<String> startWithBadSectors(SimulatedNode worker, ActiveFault outage) {
    recordDamage(worker);
    SimulatedDisk disk = worker.getHost().getDisk();
    List<String> names =
        disk.listFiles().stream().filter(name -> name.startsWith("block-")).toList();
    disk.setUnreadablePages((name, pageIndex) -> names.contains(name) && pageIndex == 0);
    simulator.runFor(1_000);
    outage.endFault();

    run.waitForBatches(5);
    return names;
  }

  private void waitForRepairBesideBadSector() {
    waitForAlarm("Every known block has been repaired");
    assertThat(cluster.isFullyReplicated()).isFalse();
  }

  private void replaceDisksAfterRepair(List<SimulatedNode> workers) {
    for (SimulatedNode worker : workers) {
      waitForRepairBesideBadSector();
      cluster.getDamagedDomains().clear();
      worker.getHost().getDisk().setUnreadablePages((name, pageIndex) -> false);
      wipeNodes(List.of(worker));
      simulator.runFor(2_500);
    }
  }
}
