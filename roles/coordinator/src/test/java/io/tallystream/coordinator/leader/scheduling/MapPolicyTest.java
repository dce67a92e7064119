package io.tallystream.coordinator.leader.scheduling;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.Command.LaunchMaps;
import io.tallystream.protocol.proto.ReceivedRanges;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class MapPolicyTest {
  /** The two partitions run on w3 and w4 and await batch 3. Two batches fit the replay window. */
  private final PolicyTable table =
      new PolicyTable(
          MapPolicy::new,
          () ->
              TestCluster.createSettled(
                      5, 2, Map.of(CoordinatorSettings.REPLAY_WINDOW_RECORDS, 100))
                  .publishBatches(2)
                  .runAttempt(0, 3, 2)
                  .runAttempt(1, 4, 2)
                  .planBatches(3)
                  .reportProgress(3, progress -> progress.setAwaitingInput(true))
                  .reportProgress(4, progress -> progress.setAwaitingInput(true)));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow(
            "new batch", cluster -> {}, "map batch 3 on [w0] for [p0 on w3, p1 on w4]: NEXT_BATCH"),
        table.createRow(
            "writer unreachable",
            cluster -> cluster.disconnectWorker(0),
            "map batch 3 on [w2] for [p0 on w3, p1 on w4]: NEXT_BATCH"),
        table.createRow(
            "no live replica",
            cluster -> cluster.disconnectWorker(0).disconnectWorker(1).disconnectWorker(2),
            "map batch 3 on [none] for [p0 on w3, p1 on w4]: NEXT_BATCH"),
        table.createRow(
            "replay shares the scan of the new batch",
            cluster -> cluster.runAttempt(0, 1, 1),
            "map batch 2 on [w0] for [p0 on w1]: NEXT_BATCH",
            "map batch 3 on [w0] for [p0 on w1, p0 on w3, p1 on w4]: NEXT_BATCH"),
        table.createRow(
            "full replay window holds back later batches",
            cluster -> cluster.disconnectWorker(3).runAttempt(0, 1, 0),
            "map batch 1 on [w0] for [p0 on w1]: NEXT_BATCH",
            "map batch 2 on [w0] for [p0 on w1]: NEXT_BATCH"),
        table.createRow(
            "within the timeout", cluster -> launchMaps(cluster, false).advanceTime(399)),
        table.createRow(
            "past the timeout",
            cluster -> launchMaps(cluster, false).advanceTime(400),
            "map batch 3 on [w1] for [p0 on w3, p1 on w4]: TIMEOUT"),
        table.createRow(
            "launch for a new attempt does not restart the timeout",
            cluster ->
                launchMaps(launchMaps(cluster, false).advanceTime(300).runAttempt(0, 1, 2), false)
                    .advanceTime(100),
            "map batch 3 on [w1] for [p0 on w1, p0 on w3, p1 on w4]: TIMEOUT"),
        table.createRow(
            "launch for a new attempt restarts the timeout if no earlier target waits",
            cluster ->
                launchMaps(
                        launchMaps(cluster, false)
                            .advanceTime(300)
                            .reportProgress(3, progress -> progress.setAwaitingInput(false))
                            .reportProgress(4, progress -> progress.setAwaitingInput(false))
                            .runAttempt(0, 1, 2),
                        false)
                    .reportProgress(1, progress -> progress.setAwaitingInput(true))
                    .advanceTime(399)),
        table.createRow(
            "published since the last reports",
            cluster -> launchMaps(cluster, false).publishBatches(3).advanceTime(500)),
        table.createRow(
            "published, and a later report still waits",
            cluster ->
                launchMaps(cluster, false)
                    .publishBatches(3)
                    .advanceTime(500)
                    .report(3, report -> {}),
            "map batch 3 on [w1] for [p0 on w3, p1 on w4]: TIMEOUT"),
        table.createRow(
            "timeout doubles after a retry",
            cluster ->
                launchMaps(launchMaps(cluster, false).advanceTime(400), false).advanceTime(799)),
        table.createRow(
            "output still arrives",
            cluster ->
                launchMaps(cluster, false)
                    .advanceTime(400)
                    .report(
                        3,
                        report ->
                            report.addReceived(
                                ReceivedRanges.newBuilder()
                                    .setBatch(3)
                                    .setRanges(ByteString.copyFrom(new byte[] {1}))))
                    .state
                    .updateStageProgress(cluster.metadata, cluster.nowMillis)),
        table.createRow(
            "busy mapper beside an idle replica",
            cluster -> reportPendingMaps(launchMaps(cluster, false), 0).advanceTime(400),
            "map batch 3 on [w1] for [p0 on w3, p1 on w4]: TIMEOUT"),
        table.createRow(
            "busy mapper and replica",
            cluster -> reportPendingMaps(launchMaps(cluster, false), 0, 1).advanceTime(3_999)),
        table.createRow(
            "busy mapper and replica past ten timeouts",
            cluster -> reportPendingMaps(launchMaps(cluster, false), 0, 1).advanceTime(4_000),
            "map batch 3 on [w1] for [p0 on w3, p1 on w4]: TIMEOUT"),
        table.createRow(
            "overdue mapper gets no new task",
            cluster -> makeWriterOverdue(cluster).planBatches(4),
            "map batch 4 on [w1] for [p0 on w3, p1 on w4]: NEXT_BATCH"),
        table.createRow(
            "overdue mapper loses its later task",
            cluster -> makeWriterOverdue(cluster.planBatches(4)),
            "map batch 4 on [w1] for [p0 on w3, p1 on w4]: MAPPER_FAILED"),
        table.createRow(
            "overdue mapper has become idle",
            cluster ->
                makeWriterOverdue(cluster)
                    .planBatches(4)
                    .report(0, WorkerReport.Builder::clearPendingMapCount)
                    .state
                    .updateStageProgress(cluster.metadata, cluster.nowMillis),
            "map batch 4 on [w0] for [p0 on w3, p1 on w4]: NEXT_BATCH"),
        table.createRow(
            "mapper crashes",
            cluster -> launchMaps(cluster, false).disconnectWorker(0),
            "map batch 3 on [w2] for [p0 on w3, p1 on w4]: MAPPER_FAILED"),
        table.createRow(
            "possible relay crashes",
            cluster -> launchMaps(cluster, true).advanceTime(100).disconnectWorker(2),
            "map batch 3 on [w1] for [p0 on w3, p1 on w4]: TIMEOUT"));
  }

  private static TestCluster launchMaps(TestCluster cluster, boolean relayed) {
    cluster
        .planCommands(MapPolicy::new)
        .forEach(
            command ->
                cluster.state.launches.recordLaunch(
                    (LaunchMaps) command, 1, relayed, cluster.nowMillis));
    return cluster;
  }

  private static TestCluster reportPendingMaps(TestCluster cluster, int... workerIndexes) {
    Arrays.stream(workerIndexes)
        .forEach(index -> cluster.report(index, report -> report.setPendingMapCount(1)));
    return cluster;
  }

  private static TestCluster makeWriterOverdue(TestCluster cluster) {
    return launchMaps(reportPendingMaps(launchMaps(cluster, false), 0).advanceTime(400), false);
  }
}
