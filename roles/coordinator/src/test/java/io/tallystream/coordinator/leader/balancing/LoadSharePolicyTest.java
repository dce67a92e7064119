package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class LoadSharePolicyTest {
  /** Three workers with even shares. */
  private final PolicyTable table =
      new PolicyTable(LoadSharePolicy::new, () -> TestCluster.createSettled(3, 3, Map.of()));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("no CPU times", cluster -> {}),
        table.createRow("no busy machine", cluster -> reportUtilizations(cluster, 75, 5, 5)),
        table.createRow(
            "differences within the noise", cluster -> reportUtilizations(cluster, 80, 77, 76)),
        table.createRow(
            "one busy machine",
            cluster -> reportUtilizations(cluster, 100, 40, 40),
            "share of w0 76%",
            "share of w1 112%",
            "share of w2 112%"),
        table.createRow(
            "maximum share",
            cluster ->
                reportUtilizations(
                    cluster
                        .report(2, report -> report.setLoadSharePercent(140))
                        .report(0, report -> report.setLoadSharePercent(60)),
                    100,
                    70,
                    40),
            "share of w0 47%",
            "share of w1 95%"));
  }

  private static void reportUtilizations(TestCluster cluster, int... percents) {
    IntStream.range(0, percents.length)
        .forEach(index -> cluster.report(index, report -> report.setTotalCpuTicks(100)));
    cluster.state.balancing.startWindow(cluster.state.workers.listEligible(), cluster.nowMillis);
    IntStream.range(0, percents.length)
        .forEach(
            index ->
                cluster.report(
                    index,
                    report -> report.setTotalCpuTicks(200).setBusyCpuTicks(percents[index])));
  }
}
