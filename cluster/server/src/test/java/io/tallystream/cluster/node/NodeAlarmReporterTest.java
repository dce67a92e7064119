package io.tallystream.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.runtime.Metrics;
import org.junit.jupiter.api.Test;

class NodeAlarmReporterTest {
  private static final long GIBIBYTE = 1L << 30;

  @Test
  void reportsEventsOnlyWhileTheyAreHeldOnANearlyFullDisk() {
    Metrics metrics = new Metrics();
    assertThat(NodeAlarmReporter.listEventSpaceAlarms("l0", metrics, 0, GIBIBYTE)).isEmpty();

    AuditStore.getHeldStoreCount(metrics).set(1);
    assertThat(NodeAlarmReporter.listEventSpaceAlarms("l0", metrics, GIBIBYTE, 3 * GIBIBYTE))
        .isEmpty();
    assertThat(NodeAlarmReporter.listEventSpaceAlarms("l0", metrics, 4 * GIBIBYTE, 99 * GIBIBYTE))
        .isEmpty();
    assertThat(NodeAlarmReporter.listEventSpaceAlarms("l0", metrics, GIBIBYTE, 4 * GIBIBYTE))
        .map(Alarm::getCode)
        .containsExactly("events_fill_disk");
  }
}
