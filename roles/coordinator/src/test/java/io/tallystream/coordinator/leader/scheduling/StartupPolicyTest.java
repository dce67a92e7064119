package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.protocol.proto.AttemptProgress;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class StartupPolicyTest {
  /** Three workers, of which only w0 has reported to the new leader. */
  private final PolicyTable table =
      new PolicyTable(
          StartupPolicy::new, () -> new TestCluster(3, 1, Map.of()).report(0, report -> {}));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("cold start", cluster -> cluster.advanceTime(5_000)),
        table.createRow(
            "cold start past its timeout",
            cluster -> cluster.advanceTime(5_001),
            "EnablePlacement[]"),
        table.createRow(
            "workers keep arriving",
            cluster -> cluster.advanceTime(4_000).report(1, report -> {}).advanceTime(1_001)),
        table.createRow(
            "all have reported",
            cluster -> cluster.report(1, report -> {}).report(2, report -> {}),
            "EnablePlacement[]"),
        table.createRow(
            "adopted state, past the worker timeout",
            cluster ->
                cluster
                    .report(1, report -> report.addAttempts(AttemptProgress.newBuilder()))
                    .advanceTime(301),
            "EnablePlacement[]"),
        table.createRow(
            "already enabled",
            cluster -> cluster.advanceTime(9_000).state.attempts.enablePlacement()));
  }
}
