package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.IsolatedRunStatus;
import io.tallystream.protocol.proto.TaskId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IsolatedRunAlarmTest {
  @Test
  void namesTheWorkerThatCannotStartItsChildProcess() {
    FakeCluster cluster = new FakeCluster(4, 1, 4, Map.of());
    cluster.publishBatches(2);
    cluster.setStalled(true);
    cluster.planBatch(10);
    IsolatedRunStatus isolatedRun =
        IsolatedRunStatus.newBuilder()
            .setTask(
                TaskId.newBuilder()
                    .setBatch(3)
                    .setPlanHash(cluster.getMetadata().getHeader(3).getPlanHash()))
            .setResult(
                IsolatedRunResult.newBuilder()
                    .setInconclusive(true)
                    .setStartFailure("No such file"))
            .build();

    cluster.getWorker(1).reportChange = report -> report.addIsolatedRuns(isolatedRun);

    assertThat(cluster.waitForAlarm("screening_unavailable").cause())
        .startsWith("w1 cannot start")
        .endsWith("No such file");
  }
}
