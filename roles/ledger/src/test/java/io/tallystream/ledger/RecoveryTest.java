package io.tallystream.ledger;

import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_COMMITTED;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_DUPLICATE;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_RETRY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.runtime.Disk;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  @Test
  void oldDiskAnswersNoReadUntilItHasCaughtUp() {
    LedgerFixture ledger = new LedgerFixture(1, 2, Map.of());
    SimulatedHost shard = ledger.getHost("ledger-1");
    ledger.publishThrough(3);
    SimulatedDisk.Image image = shard.getDisk().copyDurableImage();
    ledger.publishThrough(8);
    shard.killProcess();
    shard.getDisk().restoreImage(image);
    shard.restartProcess();
    ledger.publishThrough(7);
    assertThat(ledger.readStatus(0).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.UNAVAILABLE);
    assertThat(ledger.readStatus(1).value()).isEmpty();
    ledger.publishThrough(8);
    ledger.checkLedger(1, 8);
  }

  @Property(tries = 15, seed = "1", shrinking = ShrinkingMode.OFF)
  void reseedRestoresFinalRowsManifestsAndRejectsAcrossARestart(@ForAll long seed) {
    LedgerFixture ledger = new LedgerFixture(seed, 1, Map.of());
    ledger.publishThrough(14);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 14);
    // The copy that the shard will restore from has itself been rebuilt after a disk loss.
    replaceDisk(ledger.getHost("coordinator-0"));
    ledger.simulator.runFor(5000);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 14);
    ledger.getHost("coordinator-1").killProcess();
    ledger.getHost("coordinator-2").killProcess();
    MessageFaults.Interceptor dropsAuditReplica = message -> message.envelope().hasLedger();
    ledger.messageFaults.addInterceptor(dropsAuditReplica);
    SimulatedHost shard = ledger.getHost("ledger-0");
    replaceDisk(shard);

    assertThat(
            ledger
                .sendDiscard(0, ledger.fenceShard(0).getGeneration(), true)
                .getCommittedBatchesList())
        .containsOnly(-1L);
    assertThat(ledger.commitOutput(ledger.job.getOutput(1, 0))).isEqualTo(COMMIT_STATUS_RETRY);
    for (int partition = 0; partition < LedgerFixture.PARTITION_COUNT; partition++) {
      long seedBatch = 4L * partition;
      assertThat(ledger.seedPartition(partition, seedBatch)).isEqualTo(COMMIT_STATUS_COMMITTED);
      shard.cutPower();
      shard.restartProcess();
      ledger.fenceShard(0);
      assertThat(ledger.seedPartition(partition, 1)).isEqualTo(COMMIT_STATUS_DUPLICATE);
      for (long batch = seedBatch + 1; batch <= 13; batch++) {
        assertThat(ledger.commitOutput(ledger.job.getOutput(batch, partition)))
            .isEqualTo(COMMIT_STATUS_COMMITTED);
      }
    }
    assertThat(ledger.sendPublish(0, ledger.job.getManifest(12)).getRebuilding())
        .as("before the audit replica answers")
        .isTrue();
    ledger.messageFaults.removeInterceptor(dropsAuditReplica);
    ledger.simulator.runFor(20_000);
    assertThat(ledger.sendPublish(0, ledger.job.getManifest(11)).getRebuilding())
        .as("before the last seed")
        .isTrue();
    assertThat(ledger.sendPublish(0, ledger.job.getManifest(12)).getPublishedBatch()).isEqualTo(12);
    ledger.getHost("coordinator-1").restartProcess(); // Reads need a majority.
    ledger.simulator.runFor(5_000);
    assertThat(ledger.readStatus(0).failure().orElseThrow().message()).contains("catching up");

    ledger.publishThrough(16);
    ledger.checkLedger(1, 16);
    assertThat(ledger.readTable(0, RowQuery.selectChangedRows(12)).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.GONE);
  }

  @Test
  void rowsThatOneShardLostAreGoneBeforeTheFirstPage() {
    LedgerFixture ledger = new LedgerFixture(1, 2, Map.of());
    ledger.publishThrough(6);
    ledger.awaitStatus(1, status -> status.getFullyReplicatedAuditBatch() == 6);
    replaceDisk(ledger.getHost("ledger-1"));
    ledger.sendDiscard(1, ledger.fenceShard(1).getGeneration(), true);
    ledger.seedPartition(1, 6);
    ledger.seedPartition(3, 6);
    ledger.simulator.runFor(20_000);
    ledger.sendPublish(1, ledger.job.getManifest(6));
    ledger.publishThrough(7);

    for (long batch = 1; batch <= 6; batch++) {
      RowQuery query = RowQuery.selectChangedRows(batch);
      LedgerFixture.Answer<Optional<Integer>> firstPage =
          ledger.runRead(
              0,
              reader ->
                  (onPage, onFailure) ->
                      reader.openScan(
                          query,
                          (schema, chunks) -> chunks.size(),
                          scan -> scan.readPage(onPage, onFailure),
                          onFailure));
      assertThat(firstPage.failure().map(ReadFailure::kind)).contains(ReadFailure.Kind.GONE);
    }
  }

  @Test
  void replicatedAuditBatchNeedsAMajorityOfCoordinators() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.getHost("coordinator-1").killProcess();
    ledger.publishThrough(3);
    ledger.simulator.runFor(2000);
    assertThat(ledger.fenceShard(0).getReplicatedAuditBatch()).isEqualTo(3);
    assertThat(ledger.fenceShard(0).getFullyReplicatedAuditBatch()).isZero();
    ledger.getHost("coordinator-2").killProcess();
    ledger.publishThrough(5);
    ledger.simulator.runFor(5000);
    assertThat(ledger.fenceShard(0).getReplicatedAuditBatch()).isEqualTo(3);
  }

  @Property(tries = 40, seed = "2", shrinking = ShrinkingMode.OFF)
  void crashKeepsEveryConfirmedWrite(@ForAll long seed) {
    LedgerFixture ledger =
        new LedgerFixture(seed, 1, Map.of(LedgerSettings.HISTORY_BYTES.name(), 3000L));
    SimulatedHost shard = ledger.getHost("ledger-0");
    shard.setStopListener(() -> ledger.simulator.schedule(10, shard::restartProcess));
    for (long batch = 1; batch <= 25; batch++) {
      shard.crashAtDiskCall(1 + ledger.simulator.getRandom().nextInt(120), true);
      CommitStatus status = ledger.commitOutput(ledger.job.getOutput(batch, 0));
      ledger.simulator.runFor(600);
      ShardStatus recovered = ledger.fenceShard(0);
      assertThat(recovered.getPublishedBatch()).isEqualTo(batch - 1);
      if (status == COMMIT_STATUS_COMMITTED) {
        assertThat(recovered.getCommittedBatches(0)).isEqualTo(batch);
      }
      ledger.publishThrough(batch);
    }
    shard.getDisk().cancelCrash();
    ledger.simulator.runFor(5000);
    ledger.publishThrough(25);
    ledger.checkLedger(1, 25);
  }

  @Property(tries = 60, seed = "3", shrinking = ShrinkingMode.OFF)
  void damageIsRepairedAndNeverRead(@ForAll long seed) {
    LedgerFixture ledger = new LedgerFixture(seed, 2, Map.of());
    RandomGenerator random = ledger.simulator.getRandom();
    ledger.messageFaults.setRandomFaults(0.02, 300);
    for (long batch = 4; batch <= 24; batch += 4) {
      ledger.publishThrough(batch);
      SimulatedHost host =
          ledger.getHost(
              random.nextBoolean()
                  ? "ledger-" + random.nextInt(2)
                  : "coordinator-" + random.nextInt(3));
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        host.getDisk().flipRandomBit(name -> true);
      }
      if (random.nextBoolean()) {
        host.cutPower();
        host.restartProcess();
      }
      ledger.simulator.runFor(3000);
      ledger.fenceShards();
      Optional<LedgerReader.Table> totals = ledger.readTable(0, RowQuery.selectTotals()).value();
      if (totals.isPresent()) {
        assertThat(totals.get().batch()).isEqualTo(batch);
        assertThat(JobModel.formatRows(totals.get().rows())).isEqualTo(ledger.job.getTotals(batch));
      }
    }
    ledger.messageFaults.setRandomFaults(0, 0);
    for (String name : List.of("ledger-0", "ledger-1")) {
      ledger.getHost(name).killProcess();
      ledger.getHost(name).restartProcess();
    }
    ledger.publishThrough(24);
    ledger.simulator.runFor(30_000);
    ledger.publishThrough(24);
    ledger.checkLedger(1, 24);
  }

  @Test
  void restartReadsIndexImageFromSnapshotLog() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    for (long batch = 1; batch <= 20; batch++) {
      ledger.publishThrough(batch);
      ledger.simulator.runFor(300);
    }
    assertThat(ledger.getMetric("ledger-0", "ledger_index_images_total")).isGreaterThan(1);
    ledger.getHost("ledger-0").cutPower();
    ledger.getHost("ledger-0").restartProcess();
    assertThat(ledger.fenceShard(0).getPublishedBatch()).isEqualTo(20);
    assertThat(ledger.getMetric("ledger-0", "ledger_sink_damage_total")).isZero();
    ledger.checkLedger(1, 20);
  }

  @Test
  void failedWritesReopenTheStorage() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    SimulatedDisk disk = ledger.getHost("ledger-0").getDisk();
    disk.setFailureProbabilities(0.02, 0.02);
    ledger.publishThrough(30);
    disk.setFailureProbabilities(0, 0);
    ledger.simulator.runFor(5000);
    ledger.publishThrough(30);
    assertThat(ledger.getMetric("ledger-0", "ledger_storage_failures_total")).isPositive();
    ledger.checkLedger(1, 30);
  }

  @Test
  void losingEveryCopyOfTheAuditTrailRaisesAnAlarm() throws IOException {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of(LedgerSettings.HISTORY_BYTES.name(), 0L));
    ledger.publishThrough(10);
    ledger.simulator.runFor(10_000);
    assertThat(ledger.getMetric("ledger-0", "ledger_audit_missing_batch")).isZero();
    SimulatedHost shard = ledger.getHost("ledger-0");
    Disk disk = shard.getEnvironment().getDisk();
    for (String name : disk.listFiles()) {
      if (name.startsWith("audit")) {
        disk.deleteFile(name);
      }
    }
    shard.killProcess();
    List.of("coordinator-0", "coordinator-1", "coordinator-2")
        .forEach(name -> replaceDisk(ledger.getHost(name)));
    shard.restartProcess();
    ledger.simulator.runFor(10_000);
    assertThat(ledger.getMetric("ledger-0", "ledger_audit_missing_batch")).isEqualTo(1);
    assertThat(ledger.fenceShard(0).getReplicatedAuditBatch()).isZero();
  }

  private static void replaceDisk(SimulatedHost host) {
    host.killProcess();
    host.getDisk().wipeDisk();
    host.restartProcess();
  }
}
