package io.tallystream.cluster.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LedgerNodeMetricsTest {
  @Test
  void listsNodeUntilItAnswersAgain() {
    LedgerNodeMetrics metrics = new LedgerNodeMetrics();
    for (int round = 0; round < 3; round++) {
      metrics.recordResponse("ledger-0", Map.of());
      metrics.recordRequest("ledger-0");
      metrics.recordRequest("ledger-1");
    }
    assertThat(metrics.listUnreachableNodes()).containsExactly("ledger-1");

    metrics.recordResponse("ledger-1", Map.of());
    assertThat(metrics.listUnreachableNodes()).isEmpty();
  }
}
