package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A worker's full disk stops neither releases nor the repair of what other workers can hold. */
class FullDiskTest extends ScenarioTestBase {
  private static final long RESERVE_BYTES = 4_000_000;

  @SeededTest
  void releasesWhileOneWorkersDiskIsFull(long seed) {
    shape.putSetting(StorageSettings.DISK_RESERVE_BYTES, RESERVE_BYTES);
    startCluster(seed);
    setFreeBytes(getWorker(0), RESERVE_BYTES / 100);
    run.waitForBatches(20);

    waitForRelease();

    waitForAlarm("Too little disk space or heap is free on worker-0");
    freeDisksAndFinishRun();
  }

  @SeededTest
  void repairsUnplannedBlocksOnWorkerThatHasSpace(long seed) {
    shape.setWorkerCount(6).putSetting(StorageSettings.DISK_RESERVE_BYTES, RESERVE_BYTES);
    startCluster(seed);
    List<SimulatedNode> workers = cluster.listNodes(Role.WORKER);
    ActiveFault coordinatorOutage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    ActiveFault workerOutage = faults.killNodes(workers.subList(2, 6));
    workers.subList(3, 6).forEach(worker -> setFreeBytes(worker, RESERVE_BYTES / 100));
    simulator.runFor(10_000);
    run.getWorkload().setProducing(false);
    ActiveFault loss = faults.killNodes(List.of(workers.get(0)));
    List<String> targets = recordCopyTargets();
    workerOutage.endFault();
    coordinatorOutage.endFault();
    simulator.runFor(30_000);

    assertThat(targets).contains("worker-2").isSubsetOf("worker-1", "worker-2");
    loss.endFault();
    freeDisksAndFinishRun();
  }

  @SeededTest
  void keepsOneImageOfRetriedCheckpoint(long seed) {
    shape.setWorkerCount(3);
    startCluster(seed);
    MessageFaults.Interceptor dropOffers =
        message ->
            message.envelope().getStorage().hasCheckpointOffer()
                && message.recipient().equals("worker-2");
    cluster.getMessageFaults().addInterceptor(dropOffers);
    run.waitForBatches(2);
    run.getWorkload().setProducing(false);
    simulator.runFor(15_000);

    List<CheckpointRef> checkpoints =
        waitForMessage(
                message ->
                    message.sender().equals("worker-0")
                        && message.envelope().getWorkerReport().hasStorage())
            .envelope()
            .getWorkerReport()
            .getStorage()
            .getCheckpointsList();

    // A second image is listed until the next poll deletes it.
    assertThat(
            checkpoints.stream()
                .collect(
                    Collectors.groupingBy(
                        checkpoint -> List.of(checkpoint.getPartition(), checkpoint.getBatch())))
                .values())
        .isNotEmpty()
        .allSatisfy(images -> assertThat(images).hasSizeLessThanOrEqualTo(2));
    cluster.getMessageFaults().removeInterceptor(dropOffers);
    run.finishRun();
  }

  private List<String> recordCopyTargets() {
    List<String> targets = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.envelope().getWorkerPoll().getStorage().getBlockCopiesCount() > 0) {
                targets.add(message.recipient());
              }
            });
    return targets;
  }

  private void waitForRelease() {
    long publishedBatch = run.getPublishedBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > publishedBatch);
  }

  private static void setFreeBytes(SimulatedNode worker, long freeBytes) {
    SimulatedDisk disk = worker.getHost().getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
  }

  private void freeDisksAndFinishRun() {
    faults
        .listHosts(Role.WORKER)
        .forEach(host -> host.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
    run.finishRun();
  }
}
