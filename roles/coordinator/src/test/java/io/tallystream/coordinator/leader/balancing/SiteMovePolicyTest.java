package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class SiteMovePolicyTest {
  /** Three workers with even shares. */
  private final PolicyTable table =
      new PolicyTable(SiteMovePolicy::new, () -> TestCluster.createSettled(3, 3, Map.of()));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("nearly even", cluster -> reportRates(cluster, 120_000, 100_000, 80_000)),
        table.createRow(
            "one busy receiver",
            cluster -> reportRates(cluster, 200_000, 60_000, 40_000),
            "transfer 80000/s from w0 to w2"),
        table.createRow(
            "two busy receivers",
            cluster -> reportRates(cluster, 150_000, 150_000, 0),
            "transfer 50000/s from w1 to w2",
            "transfer 50000/s from w0 to w2"),
        table.createRow("low rates", cluster -> reportRates(cluster, 10_000, 0, 0)),
        table.createRow(
            "saturation", cluster -> reportRates(cluster, 200_000, 60_000, 40_000).setLoad(0.9)),
        table.createRow(
            "recent failure",
            cluster ->
                reportRates(
                    cluster.disconnectWorker(2).advanceTime(10_000), 200_000, 60_000, 40_000)),
        table.createRow(
            "uneven shares in saturation",
            cluster ->
                reportRates(
                        cluster
                            .report(0, report -> report.setLoadSharePercent(80))
                            .report(2, report -> report.setLoadSharePercent(120)),
                        100_000,
                        100_000,
                        100_000)
                    .setLoad(1),
            "transfer 20000/s from w0 to w2"));
  }

  private static TestCluster reportRates(TestCluster cluster, int... recordsPerSecond) {
    cluster.state.balancing.startWindow(cluster.state.workers.listEligible(), cluster.nowMillis);
    cluster.advanceTime(1_000);
    IntStream.range(0, recordsPerSecond.length)
        .forEach(
            index ->
                cluster.report(
                    index, report -> report.setReceivedRecordCount(recordsPerSecond[index])));
    return cluster;
  }
}
