package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.runtime.log.ReserveFile;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SmallDiskTest {
  private static final List<String> HOLDERS =
      List.of("ledger-0", "coordinator-0", "coordinator-1", "coordinator-2");

  private static final long CAPACITY_BYTES = 290_000;

  @Test
  void deletesNothingWhileAnotherProcessBrieflyFillsTheDisk() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.publishThrough(100);
    SimulatedDisk disk = ledger.getHost("ledger-0").getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + 8_000);
    ledger.publishThrough(102);
    disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    ledger.publishThrough(110);

    assertThat(ledger.readBatch(0, 1).value()).isPresent();
  }

  /** The totals, final rows and rejects fit these disks, but not beside all manifests. */
  @Test
  void opensShardOnFullDiskWithItsReserve() throws IOException {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.publishThrough(10);
    SimulatedHost host = ledger.getHost("ledger-0");
    ReserveFile.createIfMissing(host.getEnvironment().getDisk(), 1 << 20);
    host.killProcess();
    host.getDisk().setCapacityBytes(host.getDisk().getUsedBytes());

    host.restartProcess();

    ledger.publishThrough(12);
    ledger.checkLedger(1, 12);
  }

  /** A scan renews its pin with a PROGRESS query, and a seed with COPY_HEAD. */
  @ParameterizedTest
  @EnumSource(names = {"PROGRESS", "COPY_HEAD"})
  void deletesPinnedHistoryInsteadOfFillingTheDisk(ShardQuery.Kind kind) {
    LedgerFixture ledger = new LedgerFixture(1, 2, Map.of());
    ledger.getHost("ledger-0").getDisk().setCapacityBytes(CAPACITY_BYTES);

    for (long batch = 1; batch <= 400; batch++) {
      ledger.publishThrough(batch);
      ledger.sendQuery(1, ShardQuery.newBuilder().setKind(kind).setBatch(1));
      ledger.simulator.runFor(500);
    }

    assertThat(ledger.getMetric("ledger-0", "ledger_storage_failures_total")).isZero();
  }

  @Test
  void deletesOldBatchesInsteadOfFillingADisk() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    HOLDERS.forEach(holder -> ledger.getHost(holder).getDisk().setCapacityBytes(CAPACITY_BYTES));

    ledger.publishThrough(400);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 400);

    assertThat(ledger.getMetric("ledger-0", "ledger_storage_failures_total")).isZero();
    for (String holder : HOLDERS) {
      assertThat(ledger.getMetric(holder, "audit_replica_failures_total")).as(holder).isZero();
    }
  }

  @Test
  void deletesOldBatchesInsteadOfExhaustingTheHeap() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    for (String holder : HOLDERS) {
      ledger.getHost(holder).killProcess();
      ledger.getHost(holder).setMaxHeapBytes(holder.startsWith("ledger") ? 1L << 30 : 26_400);
      ledger.getHost(holder).restartProcess();
    }
    ledger.simulator.runFor(1_000);
    ledger.publishThrough(60);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 60);

    ledger.getHost("ledger-0").killProcess();
    ledger.getHost("ledger-0").getDisk().deleteFiles(name -> name.startsWith("audit-"));
    ledger.getHost("ledger-0").restartProcess();
    ledger.fenceShards();
    ledger.simulator.runFor(60_000);

    assertThat(ledger.readBatch(0, 30).value()).isEmpty();
    assertThat(ledger.readBatch(0, 45).value()).isPresent();
  }

  @Test
  void refusesASiteBeforeItsRejectsFillTheCoordinatorsDisks() {
    LedgerFixture ledger =
        new LedgerFixture(1, 1, Map.of(LedgerSettings.FILE_BYTES.name(), 32L << 20));
    HOLDERS
        .subList(1, 4)
        .forEach(holder -> ledger.getHost(holder).getDisk().setCapacityBytes(40 << 20));
    Columns rejects = new Columns(JobModel.SCHEMAS.getRejectSchema(), 1);
    for (int row = 0; row < 1024; row++) {
      rejects.setString(4, rejects.addRows(1), row + "x".repeat(1024));
    }
    for (int batch = 1; batch <= 9; batch++) {
      ledger.job.addUnverifiedDuplicates(batch, 1023);
      ledger.commitOutput(
          ledger.job.getOutput(batch, batch % LedgerFixture.PARTITION_COUNT).toBuilder()
              .setRejects(RowCodec.encodeRows(rejects))
              .build());
      ledger.publishThrough(batch);
    }
    ledger.simulator.runFor(10_000);

    assertThat(ledger.fenceShard(0).getRefusedSites().getSiteIdsList()).containsExactly(0L);

    // The disk of a stopped coordinator no longer counts.
    HOLDERS
        .subList(1, 3)
        .forEach(holder -> ledger.getHost(holder).getDisk().setCapacityBytes(1L << 40));
    ledger.getHost(HOLDERS.get(3)).killProcess();
    ledger.simulator.runFor(60_000);
    assertThat(ledger.fenceShard(0).getRefusedSites().getSiteIdsList()).isEmpty();
  }
}
