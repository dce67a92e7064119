package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditReplicaSourceTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restoresTheAuditTrailFromACoordinatorThatHasEveryBatch(int fullIndex) {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.getHost("coordinator-" + fullIndex).getDisk().setCapacityBytes(290_000);
    ledger.publishThrough(400);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 400);

    ledger.getHost("ledger-0").killProcess();
    ledger.getHost("ledger-0").getDisk().deleteFiles(name -> name.startsWith("audit-"));
    ledger.getHost("ledger-0").restartProcess();
    ledger.fenceShards();
    ledger.simulator.runFor(120_000);

    assertThat(ledger.readBatch(0, 1).failure()).isEmpty();
  }
}
