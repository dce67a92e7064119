package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.Publish;
import io.tallystream.simulation.runtime.SimulatedDisk;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Storage failures that span more than 10 s, with an open storage in between. */
class StorageAlarmTest {
  private static final String ALARM_CODE = "ledger_storage_failing";

  private final LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
  private final Set<String> alarmCodes = new HashSet<>();

  @BeforeEach
  void recordAlarms() {
    ledger.messageFaults.addSendListener(
        message -> alarmCodes.add(message.envelope().getNodeAlarm().getCode()));
  }

  @Test
  void raisesNoAlarmIfAnIdleShardRecoversBetweenItsFailures() {
    ledger.publishThrough(1);

    for (int index = 0; index < 2; index++) {
      Fence.Builder fence =
          Fence.newBuilder()
              .setEpoch(++ledger.epoch)
              .setLoggedBatch(1)
              .setStartNonce(ledger.getLastStatus(0).getStartNonce());
      failWriteAndReopen(Envelope.newBuilder().setFence(fence));
    }

    assertThat(getFailureCount()).isEqualTo(2);
    assertThat(alarmCodes).doesNotContain(ALARM_CODE);
  }

  /** After a failover, PostgreSQL waits 6 s for the former lease. */
  @Test
  void raisesNoAlarmIfAShardPublishesBrieflyBetweenTwoFailures() {
    failFenceAndReopenSlowly();
    ledger.publishThrough(1);
    ledger.simulator.runFor(2_500);
    failFenceAndReopenSlowly();

    assertThat(getFailureCount()).isEqualTo(2);
    assertThat(alarmCodes).doesNotContain(ALARM_CODE);
  }

  @Test
  void raisesAlarmIfAStorageOpensSlowlyAndFailsAfterEachBatch() {
    for (int batch = 1; batch <= 4; batch++) {
      failFenceAndReopenSlowly();
      ledger.publishThrough(batch);
    }

    assertThat(alarmCodes).contains(ALARM_CODE);
  }

  @Test
  void raisesAlarmIfTheSameBatchFailsAgain() {
    for (int index = 0; index < 2; index++) {
      ledger.commitBatch(1);
      Publish.Builder publish =
          Publish.newBuilder()
              .setEpoch(ledger.epoch)
              .setGeneration(ledger.getLastStatus(0).getGeneration())
              .setManifest(ledger.job.getManifest(1));
      failWriteAndReopen(Envelope.newBuilder().setPublish(publish));
    }

    assertThat(ledger.getLastStatus(0).getPublishedBatch()).isZero();
    assertThat(alarmCodes).contains(ALARM_CODE);
  }

  private void failFenceAndReopenSlowly() {
    Fence.Builder fence =
        Fence.newBuilder()
            .setEpoch(++ledger.epoch)
            .setLoggedBatch(ledger.loggedBatch)
            .setStartNonce(ledger.getLastStatus(0).getStartNonce());
    failWrite(Envelope.newBuilder().setFence(fence));
    ledger.getHost("ledger-0").getDisk().stallDisk(8_000);
    ledger.fenceShards();
  }

  private void failWriteAndReopen(Envelope.Builder request) {
    failWrite(request);
    ledger.fenceShards();
    ledger.simulator.runFor(15_000);
  }

  private void failWrite(Envelope.Builder request) {
    long previousFailureCount = getFailureCount();
    SimulatedDisk disk = ledger.getHost("ledger-0").getDisk();
    disk.setFailureProbabilities(1, 0);
    ledger.sendControl(0, request);
    ledger.simulator.runUntil(
        "a storage failure", 1_000, () -> getFailureCount() > previousFailureCount);
    disk.setFailureProbabilities(0, 0);
  }

  private long getFailureCount() {
    return ledger.getMetric("ledger-0", "ledger_storage_failures_total");
  }
}
