package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.protocol.proto.Alarm;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusReporterTest {
  private final FakeCluster cluster = new FakeCluster(3, 1, 6, Map.of());

  @Test
  void reportsRefusedInputWithOneLiveDomain() {
    assertThat(cluster.getStatus().notes()).isEmpty();
    cluster.getWorker(1).host.killProcess();
    cluster.getWorker(2).host.killProcess();
    cluster.simulator.runFor(1_000);

    assertThat(cluster.getStatus().notes()).singleElement().asString().contains("Input is refused");
  }

  @Test
  void countsEachPartitionOnceWhileWorkerIsPaused() {
    cluster.getWorker(2).host.setPaused(true);
    cluster.publishBatches(1);

    assertThat(cluster.getStatus().workers())
        .extracting(WorkerStatus::partitionCount)
        .containsExactly(3, 3, 0);
  }

  @Test
  void publishedBatchIsUnknownToNewLeaderWithoutLedger() {
    cluster.publishBatches(3);
    cluster.ledger.hosts.get(0).killProcess();
    cluster.planBatch(10);
    assertThat(cluster.getStatus().flow().publishedBatchKnown()).isTrue();

    cluster.restartCoordinator();

    assertThat(cluster.getStatus().flow().publishedBatchKnown()).isFalse();
    assertThat(cluster.getStatus().waitingFor()).startsWith("The next batch");
    assertThat(cluster.getStatus().flow().oldestUnpublishedCutTimeMillis())
        .contains(cluster.getMetadata().getHeader(4).getCutTimeMillis());
  }

  @Test
  void backlogIncludesInputSinceLastFullReport() {
    cluster.getWorker(0).reportChange =
        report -> report.setAdmittedRecordCount(report.getHeartbeat() ? 70 : 0);

    cluster.waitUntil("a heartbeat", () -> cluster.getStatus().flow().admittedRecordCount() == 70);

    assertThat(cluster.getStatus().pendingRecordCount()).isEqualTo(70);
    assertThat(cluster.getStatus().waitingFor()).contains("with 70 records received");
  }

  @Test
  void keepsAlarmsAndOpenRejectsOfUnreachableShard() {
    cluster
        .ledger
        .statuses
        .get(0)
        .setOpenRejectCount(60)
        .addAlarms(Alarm.newBuilder().setCode("sequence_conflict"));
    cluster.waitForAlarm("sequence_conflict");

    cluster.ledger.hosts.get(0).killProcess();
    cluster.simulator.runFor(60_000);

    assertThat(cluster.listAlarmCodes()).contains("sequence_conflict");
    assertThat(cluster.getStatus().flow().openRejectCount()).contains(60L);
  }

  @Test
  void unplannedInputWaitsForSecondDomain() {
    cluster.getWorker(1).host.killProcess();
    cluster.getWorker(2).host.killProcess();
    cluster.getWorker(0).reportChange =
        report -> report.setAdmittedRecordCount(report.getHeartbeat() ? 70 : 0);
    cluster.writeBlock(70);
    cluster.simulator.runFor(1_000);

    cluster.waitUntil("a backlog", () -> cluster.getStatus().pendingRecordCount() > 0);

    assertThat(cluster.getStatus().waitingFor()).contains("live workers in 2 failure domains");
  }
}
