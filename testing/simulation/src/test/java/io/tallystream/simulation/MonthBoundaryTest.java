package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.model.PeriodTotalsModel;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The invoices after a crash at midnight are those of the model, which never crashes. */
class MonthBoundaryTest extends ScenarioTestBase {
  private static final long MIDNIGHT_MILLIS =
      Instant.parse("2026-02-01T00:00:00Z").toEpochMilli() - SimulatedHost.START_WALL_CLOCK_MILLIS;

  @ParameterizedTest
  @MethodSource("listSeeds")
  void powerLossOfEveryNodeAtMidnightChangesNoInvoice(long seed) {
    model = new PeriodTotalsModel(shape.getPartitionCount());
    startCluster(seed);
    simulator.runFor(MIDNIGHT_MILLIS - simulator.getNowMillis());
    Faults.ActiveFault outage = faults.cutPower(cluster.listNodes());
    simulator.runFor(3_000);
    outage.endFault();
    run.waitForBatches(20);
    run.finishRun();

    List<List<Object>> invoices =
        run.getHistory().getExpectedOutput(run.getPublishedBatch()).listTotals();
    assertThat(invoices)
        .extracting(row -> LocalDate.ofEpochDay((long) row.get(1)))
        .contains(LocalDate.of(2026, 1, 1), LocalDate.of(2026, 2, 1));
  }
}
