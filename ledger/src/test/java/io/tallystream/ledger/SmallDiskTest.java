package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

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
    ledger.awaitStatus(0, status -> status.getFullyArchivedBatch() == 400);

    assertThat(ledger.getMetric("ledger-0", "ledger_storage_failures_total")).isZero();
    for (String holder : HOLDERS) {
      assertThat(ledger.getMetric(holder, "archive_failures_total")).as(holder).isZero();
    }
  }
}
