package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class StateMemoryPolicyTest {
  /** Four workers have 1 GiB each. The only partition runs on w0; w1 stores its checkpoint too. */
  private final PolicyTable table =
      new PolicyTable(
          StateMemoryPolicy::new,
          () ->
              TestCluster.createSettled(4, 1, Map.of())
                  .publishBatches(6)
                  .releaseBatches(2)
                  .storeCheckpoint(0, 2, 0, 1)
                  .runAttempt(0, 0, 6));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("small state", cluster -> reportState(cluster, 400), "shortages []"),
        table.createRow(
            "nearly full worker", cluster -> reportState(cluster, 500), "shortages ['w0' low]"),
        table.createRow(
            "full worker", cluster -> reportState(cluster, 650), "shortages ['w0' full]"),
        table.createRow(
            "replica has room for a lost partition",
            cluster -> reportState(cluster, 400).disconnectWorker(0),
            "shortages []"),
        table.createRow(
            "no worker has room for a lost partition",
            cluster -> reportState(cluster, 800).disconnectWorker(0),
            "shortages []"));
  }

  private static TestCluster reportState(TestCluster cluster, long mebibytes) {
    return cluster.reportProgress(0, progress -> progress.setStateBytes(mebibytes << 20));
  }
}
