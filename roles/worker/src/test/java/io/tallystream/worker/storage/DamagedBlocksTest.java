package io.tallystream.worker.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.proto.LogEnd;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.worker.TestWorker;
import io.tallystream.worker.TestWorkers;
import io.tallystream.worker.context.TimelineStore;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that a worker finds before the leader has answered its first inventory. */
class DamagedBlocksTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetsDirectoryVersionUnlessTheLeaderReleasesTheBlock(boolean released) {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(1);
    long version = reconcileInventory(cluster, worker);
    worker.host.getDisk().flipRandomBit(name -> name.startsWith("block-"));
    assertThatThrownBy(worker::readAllRows).hasCauseInstanceOf(IOException.class);
    cluster.simulator.runFor(3_000);
    StorageInventory inventory = worker.getInventory();
    assertThat(inventory.getDamagedBlocksList()).hasSize(1);

    StorageCommands.Builder commands =
        StorageCommands.newBuilder().setReportedStart(inventory.getOwnSegment());
    worker.applyCommands(
        released ? commands.addAllReleasedBlocks(inventory.getDamagedBlocksList()) : commands);

    assertThat(createReport(worker).getDirectoryVersion()).isEqualTo(released ? version : 0);
    assertThat(worker.getInventory().getDamagedBlocksList()).isEmpty();
  }

  @Test
  void findsPendingDamageAgainAfterARestart() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(1);
    worker.host.killProcess();
    worker.restartProcess();
    cluster.simulator.runFor(5_000);
    worker.host.getDisk().flipRandomBit(name -> name.startsWith("block-v1-000000000001"));
    assertThatThrownBy(worker::readAllRows).hasCauseInstanceOf(IOException.class);
    cluster.simulator.runFor(5_000);
    assertThat(worker.getInventory().getDamagedBlocksList()).hasSize(1);

    worker.host.killProcess();
    worker.restartProcess();
    cluster.simulator.runFor(30_000);

    assertThat(worker.getInventory().getDamagedBlocksList()).hasSize(1);
  }

  @Test
  void keepsTheStoredLogEndThroughAStartWithoutInput() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(1);
    reconcileInventory(cluster, worker);
    restartWorker(worker);
    worker.applyCommands(
        StorageCommands.newBuilder().addAllReleasedBlocks(worker.getInventory().getBlocksList()));
    reconcileInventory(cluster, worker);

    LogEnd storedEnd =
        worker.host.callOnEventLoop(
            () -> TimelineStore.readStoredUpdate(worker.disk).getBlockLogEnd());

    assertThat(storedEnd.getFileId()).isEqualTo(1);
    assertThat(storedEnd.getOffset()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetsDirectoryVersionIfAnEarlierFileWithUnreleasedBlocksIsDeleted(boolean released) {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(1);
    restartWorker(worker);
    if (released) {
      worker.applyCommands(
          StorageCommands.newBuilder().addAllReleasedBlocks(worker.getInventory().getBlocksList()));
    }
    long version = reconcileInventory(cluster, worker);

    worker.host.killProcess();
    worker.host.getDisk().deleteFiles(name -> name.startsWith("block-v1-000000000001"));
    worker.restartProcess();

    assertThat(createReport(worker).getDirectoryVersion()).isEqualTo(released ? version : 0);
  }

  @Test
  void resetsDirectoryVersionIfBlocksAcceptedWithoutALeaderAreDeleted() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(1);
    restartWorker(worker);
    reconcileInventory(cluster, worker);
    cluster.connectSite(0).sendAcknowledgedFrames(10, 2_000);
    cluster.simulator.runFor(1_100);

    worker.host.killProcess();
    worker.host.getDisk().deleteFiles(name -> name.startsWith("block-v1-000000000002"));
    worker.restartProcess();

    assertThat(createReport(worker).getDirectoryVersion()).isZero();
  }

  private static void restartWorker(TestWorker worker) {
    worker.host.killProcess();
    worker.restartProcess();
  }

  /** Returns the directory version that {@code worker} has stored afterwards. */
  private static long reconcileInventory(TestWorkers cluster, TestWorker worker) {
    WorkerPoll poll =
        WorkerPoll.newBuilder()
            .setReconciledInventoryId(createReport(worker).getUnreconciledInventoryId())
            .build();
    worker.host.callOnEventLoop(
        () -> {
          worker.inputReporter.handlePoll(poll);
          return true;
        });
    cluster.simulator.runFor(2_000);
    long version = createReport(worker).getDirectoryVersion();
    assertThat(version).isPositive();
    return version;
  }

  private static WorkerReport createReport(TestWorker worker) {
    return worker.host.callOnEventLoop(
        () -> {
          WorkerReport.Builder report = WorkerReport.newBuilder();
          worker.inputReporter.addToReport(report);
          return report.build();
        });
  }
}
