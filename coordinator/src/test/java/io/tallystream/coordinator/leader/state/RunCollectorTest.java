package io.tallystream.coordinator.leader.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunCollectorTest {
  @Test
  void asksAHealthyReplicaTooWhileTheWriterIsDegraded() {
    TestCluster cluster = TestCluster.createSettled(3, 1, Map.of()).planBatches(2);
    cluster.storeBlocks(0, 0, 5).storeBlocks(1, 0, 5);
    assertThat(listAskedWorkers(cluster)).containsExactly(cluster.getWorker(0));

    cluster.degradeWorker(0, false);

    assertThat(listAskedWorkers(cluster)).contains(cluster.getWorker(1));
  }

  private static List<WorkerView> listAskedWorkers(TestCluster cluster) {
    return cluster.state.runs.listRequests().stream()
        .map(RunCollector.RunRequest::replica)
        .toList();
  }
}
