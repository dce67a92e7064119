package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.ScreeningResult;
import io.tallystream.protocol.proto.TaskId;
import io.tallystream.protocol.proto.TaskScreening;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScreeningAlarmTest {
  @Test
  void namesTheWorkerThatCannotStartItsChildProcess() {
    FakeCluster cluster = new FakeCluster(4, 1, 4, Map.of());
    cluster.publishBatches(2);
    cluster.setStalled(true);
    cluster.planBatch(10);
    TaskScreening screening =
        TaskScreening.newBuilder()
            .setTask(
                TaskId.newBuilder()
                    .setBatch(3)
                    .setPlanHash(cluster.getMetadata().getHeader(3).getPlanHash()))
            .setResult(
                ScreeningResult.newBuilder().setInconclusive(true).setStartFailure("No such file"))
            .build();

    cluster.getWorker(1).reportChange = report -> report.addScreenings(screening);

    assertThat(cluster.waitForAlarm("screening_unavailable").cause())
        .startsWith("w1 cannot start")
        .endsWith("No such file");
  }
}
