package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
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
    ledger.awaitStatus(0, status -> status.getFullyArchivedBatch() == 60);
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
    ledger.awaitStatus(0, status -> status.getFullyArchivedBatch() == 60);
    for (String holder : HOLDERS) {
      assertThat(ledger.getMetric(holder, "ledger_audit_damage_total")).as(holder).isZero();
    }
    ledger.checkLedger(1, 60);
  }
}
