package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.ledger.read.RowQuery;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubTest {
  private static final List<String> HOLDERS =
      List.of("ledger-0", "coordinator-0", "coordinator-1", "coordinator-2");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsFinalRowsThatAreDamagedInEveryCopy(boolean restart) {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.publishThrough(60);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 60);
    for (String holder : HOLDERS) {
      for (int count = 0; count < 5; count++) {
        ledger.getHost(holder).getDisk().flipRandomBit(name -> name.contains("final-rows"));
      }
    }
    if (restart) {
      HOLDERS.forEach(holder -> ledger.getHost(holder).killProcess());
      HOLDERS.forEach(holder -> ledger.getHost(holder).restartProcess());
    }
    ledger.simulator.runFor(restart ? 20_000 : 3_700_000);
    for (String holder : HOLDERS) {
      assertThat(ledger.getMetric(holder, "ledger_audit_damage_total")).as(holder).isPositive();
    }
    assertThat(ledger.getMetric("ledger-0", "ledger_restored_pages_total")).isZero();

    HOLDERS.forEach(holder -> ledger.getHost(holder).killProcess());
    HOLDERS.forEach(holder -> ledger.getHost(holder).restartProcess());
    ledger.simulator.runFor(20_000);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 60);
    for (String holder : HOLDERS) {
      assertThat(ledger.getMetric(holder, "ledger_audit_damage_total")).as(holder).isZero();
    }
    ledger.checkLedger(1, 60);
  }

  @ParameterizedTest
  @ValueSource(strings = {"final-rows", "rejects", "audit-0-index", "sink-commits"})
  void requestedScrubEndsOnlyOnceEachHolderIsRepaired(String fileKind) {
    LedgerFixture ledger = publishAndScrub();
    for (String holder : fileKind.startsWith("sink") ? HOLDERS.subList(0, 1) : HOLDERS) {
      for (int count = 0; count < 20; count++) {
        ledger.getHost(holder).getDisk().flipRandomBit(name -> name.contains(fileKind));
      }
      ledger.scrubShard();
    }
    assertThat(ledger.getLastStatus(0).getScrub().getAgeMillis()).isBetween(1L, 10_000L);

    HOLDERS.forEach(holder -> ledger.getHost(holder).killProcess());
    HOLDERS.forEach(holder -> ledger.getHost(holder).restartProcess());
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 60);

    assertThat(HOLDERS)
        .allMatch(holder -> ledger.getMetric(holder, "ledger_audit_damage_total") == 0)
        .allMatch(holder -> ledger.getMetric(holder, "ledger_sink_damage_total") == 0);
  }

  /** The rebuild reads every audit replica before the next pass of its scrubber does. */
  @ParameterizedTest
  @ValueSource(strings = {"final-rows", "rejects"})
  void rebuildsShardFromAuditReplicasThatAreEachDamaged(String fileKind) {
    LedgerFixture ledger = publishAndScrub();
    for (String holder : HOLDERS.subList(1, HOLDERS.size())) {
      for (int count = 0; count < 3; count++) {
        // Each audit replica is damaged in another part, so that every record keeps a copy.
        ledger
            .getHost(holder)
            .getDisk()
            .flipRandomBit(
                name -> name.contains(fileKind), HOLDERS.indexOf(holder) - 1, HOLDERS.size() - 1);
      }
    }
    ledger.getHost("ledger-0").killProcess();
    ledger.getHost("ledger-0").getDisk().wipeDisk();
    ledger.getHost("ledger-0").restartProcess();
    ledger.publishThrough(61);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 61);
    ledger.checkLedger(1, 61);
    assertThat(HOLDERS)
        .anyMatch(holder -> ledger.getMetric(holder, "ledger_audit_damage_total") > 0)
        .allMatch(holder -> ledger.getMetric(holder, "audit_replica_failures_total") == 0);
  }

  @Test
  void repairsRejectsThatAQueryFindsDamaged() {
    LedgerFixture ledger = publishAndScrub();
    for (int count = 0; count < 5; count++) {
      ledger.getHost("ledger-0").getDisk().flipRandomBit(name -> name.contains("rejects"));
    }
    for (long batch = 1; batch <= 60; batch++) {
      if (ledger.readTable(0, RowQuery.selectRejects(batch)).failure().isPresent()) {
        ledger.simulator.runFor(5_000);
        ledger.fenceShards();
      }
    }
    ledger.checkLedger(1, 60);
    assertThat(ledger.getMetric("ledger-0", "ledger_audit_damage_total")).isPositive();
    assertThat(ledger.getMetric("ledger-0", "ledger_restored_pages_total")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsBadSectorButErasesNothingWhileAllReadsFail(boolean allReadsFail) {
    LedgerFixture ledger = publishAndScrub();
    SimulatedHost host = ledger.getHost("ledger-0");
    String fileName =
        host.getDisk().listFiles().stream()
            .filter(name -> name.contains("final-rows"))
            .findFirst()
            .orElseThrow();
    host.killProcess();
    host.getDisk().setUnreadablePages((name, pageIndex) -> allReadsFail || name.equals(fileName));
    host.restartProcess();
    ledger.simulator.runFor(20_000);
    if (allReadsFail) {
      host.getDisk().setUnreadablePages((name, pageIndex) -> false);
    }

    ledger.publishThrough(61);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 61);

    ledger.checkLedger(1, 61);
    assertThat(ledger.getMetric("ledger-0", "ledger_audit_damage_total") == 0)
        .isEqualTo(allReadsFail);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.25, 0.5, 0.75})
  void erasesNoAuditReplicaWhileReadsFailIntermittently(double failureProbability) {
    LedgerFixture ledger = publishAndScrub();
    ledger.getHost("ledger-0").killProcess();
    ledger.getHost("ledger-0").getDisk().wipeDisk();
    for (String name : HOLDERS.subList(1, HOLDERS.size())) {
      SimulatedHost host = ledger.getHost(name);
      host.killProcess();
      host.getDisk()
          .setUnreadablePages(
              (fileName, pageIndex) -> ledger.simulator.drawChance(failureProbability));
      host.restartProcess();
    }
    ledger.getHost("ledger-0").restartProcess();
    ledger.fenceShards();
    ledger.simulator.runFor(120_000);
    HOLDERS.forEach(
        name -> ledger.getHost(name).getDisk().setUnreadablePages((fileName, pageIndex) -> false));
    ledger.simulator.runFor(5_000);
    assertThat(HOLDERS.subList(1, HOLDERS.size()))
        .allMatch(name -> ledger.getMetric(name, "ledger_audit_damage_total") == 0);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 60);
  }

  @Test
  void recordsAgainADamagedBatchThatNoAuditReplicaHas() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    List<String> absent = HOLDERS.subList(1, HOLDERS.size());
    absent.forEach(holder -> ledger.getHost(holder).getDisk().setFailureProbabilities(1, 1));
    ledger.publishThrough(20);
    ledger.simulator.runFor(5_000);
    for (int count = 0; count < 5; count++) {
      ledger.getHost("ledger-0").getDisk().flipRandomBit(name -> name.contains("rejects"));
    }
    absent.forEach(holder -> ledger.getHost(holder).getDisk().setFailureProbabilities(0, 0));
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 20);
    assertThat(ledger.getMetric("ledger-0", "ledger_audit_damage_total")).isPositive();
    ledger.checkLedger(1, 20);
  }

  private static LedgerFixture publishAndScrub() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.publishThrough(60);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 60);
    ledger.simulator.runFor(5_000);
    return ledger;
  }
}
