package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.runtime.SimulatedHost;
import org.junit.jupiter.api.Test;

class SiteTableLimitTest extends ScenarioTestBase {
  @Test
  void limitsOpeningsWhileTheSitesExceedTheirShareOfTheLedgersHeap() {
    shape.setShardCount(1);
    startCluster(1);
    SimulatedHost ledger = cluster.listNodes(Role.LEDGER).get(0).getHost();

    ledger.setMaxHeapBytes(4_000);
    assertThat(waitForAlarm("site ids may take")).contains("ledger-0");
    waitForMessage(message -> message.envelope().getWorkerPoll().getOpeningsPerHour() == 1);

    run.waitForBatches(10);
  }
}
