package io.tallystream.worker.execution;

import static io.tallystream.worker.execution.ExecutorCluster.KEY_COUNT;
import static io.tallystream.worker.execution.ExecutorCluster.createHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.RelayAssignment;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.protocol.proto.StageTimes;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.TimelineUpdate;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** From a launch through the shuffle to the reducers' outputs. */
class ExecutorShuffleTest {
  private final ExecutorCluster cluster = new ExecutorCluster();

  @BeforeEach
  void assignAttempts() {
    cluster.assignBothPartitions();
  }

  @Test
  void commitsRunningTotalsOfEachBatch() {
    cluster.runBatch(1, 5);
    cluster.runBatch(2, 7);
    assertThat(cluster.listTotals(1)).hasSize(KEY_COUNT).containsOnly(5L);
    assertThat(cluster.listTotals(2)).hasSize(KEY_COUNT).containsOnly(12L);
    WorkerReport report = cluster.pollWorker(0);
    assertThat(report.getAttempts(0).getCommittedBatch()).isEqualTo(2);
    assertThat(report.getStageTimesList()).extracting(StageTimes::getBatch).containsExactly(1L, 2L);
  }

  @Test
  void awaitsEveryRangeAndCountsRepeatedOneOnce() {
    BatchLaunch.Builder second = cluster.createLaunch(createHeader(1, 2), 1, 5);
    cluster.launchMaps(2, second);
    cluster.launchMaps(3, second);
    assertThat(cluster.writes).isEmpty();
    assertThat(cluster.pollWorker(0).getReceived(0).getRanges().toByteArray())
        .containsExactly(0b10);
    cluster.launchMaps(2, cluster.createLaunch(createHeader(1, 2), 0, 1));
    assertThat(cluster.listTotals(1)).hasSize(KEY_COUNT).containsOnly(6L);
  }

  @Test
  void appliesBatchesInOrderWhateverOrderTheyArriveIn() {
    cluster.runBatch(2, 7);
    cluster.simulator.runFor(10_000);
    assertThat(cluster.writes).isEmpty();
    cluster.runBatch(1, 5);
    assertThat(cluster.listTotals(2)).hasSize(KEY_COUNT).containsOnly(12L);
  }

  @Test
  void dropsInputOfPartitionThatHasNoAttempt() {
    cluster.pollWorker(
        0,
        poll ->
            poll.setAssignment(
                Assignment.newBuilder().setIncarnation(cluster.pollWorker(1).getIncarnation())));
    assertThat(cluster.pollWorker(0).getAttemptsCount())
        .as("an assignment for another start")
        .isEqualTo(1);
    cluster.assignAttempt(0, cluster.createSpec(1));
    cluster.runBatch(1, 5);
    cluster.simulator.runFor(4_000);
    cluster.assignAttempt(0, cluster.createSpec(0));
    assertThat(cluster.pollWorker(0).getAttempts(0).getAwaitingInput()).isTrue();
    assertThat(cluster.listOutputs(1)).extracting(PartitionOutput::getPartition).containsExactly(1);
  }

  @Test
  void reducesNoOutputOfAnotherStage() {
    cluster.launchMaps(2, cluster.createLaunch(createHeader(1, 2), 0, 100).setStage(1));
    cluster.launchMaps(2, createRelayedLaunch(1, 100).setStage(1));
    cluster.simulator.runFor(1_000);
    assertThat(cluster.pollWorker(0).getReceived(0).getRanges().toByteArray()).isEmpty();
  }

  @Test
  void joinsOutputOfRowInRelay() {
    List<String> recipients = new ArrayList<>();
    cluster.messageFaults.addSendListener(
        message -> {
          if (message.envelope().hasRelayMessage()) {
            recipients.add(message.recipient());
          }
        });
    cluster.launchMaps(2, createRelayedLaunch(0, 5));
    cluster.sendMessage(
        "c0", "w3", Envelope.newBuilder().setBatchLaunch(createRelayedLaunch(1, 1)));
    assertThat(recipients).containsExactly("w3", "w3", "w0");
    assertThat(cluster.listTotals(1)).hasSize(KEY_COUNT).containsOnly(6L);
  }

  @Test
  void relaysIncompleteRowAfterTimeout() {
    cluster.launchMaps(2, createRelayedLaunch(0, 5));
    assertThat(cluster.pollWorker(1).getReceived(0).getRanges().toByteArray()).isEmpty();
    cluster.simulator.runFor(600);
    assertThat(cluster.pollWorker(1).getReceived(0).getRanges().toByteArray())
        .containsExactly(0b01);
    cluster.launchMaps(3, createRelayedLaunch(1, 1));
    assertThat(cluster.listTotals(1)).hasSize(KEY_COUNT).containsOnly(6L);
  }

  @Test
  void fetchesRecordsThatReducerRejectsBeforeItCommits() {
    cluster.runBatch(1, Long.MAX_VALUE);
    cluster.runBatch(2, 1);
    assertThat(cluster.listOutputs(2)).isEmpty();
    List<RecordLookup> lookups =
        cluster.leaderMessages.stream()
            .flatMap(message -> message.getWorkerReport().getRecordLookupsList().stream())
            .toList();
    for (RecordLookup lookup : lookups) {
      cluster.sendMessage(
          "c0",
          "w3",
          Envelope.newBuilder()
              .setRecordLookup(
                  lookup.toBuilder()
                      .setRequester("w" + lookup.getItems(0).getPartition())
                      .setBlocks(BlockInterval.newBuilder().setStart(1).setEnd(2))));
    }
    assertThat(
            cluster.listOutputs(2).stream()
                .mapToInt(output -> output.getRejects().getRowCount())
                .sum())
        .isEqualTo(KEY_COUNT);
  }

  @Test
  void ignoresLaunchAndPollOfEarlierEpoch() {
    BatchLaunch.Builder stale = cluster.createLaunch(createHeader(1, 1), 0, 5);
    cluster.commonPoll.setEpoch(2);
    cluster.pollWorker(2);
    cluster.launchMaps(2, stale);
    cluster.pollWorker(2, poll -> poll.setEpoch(1));
    assertThat(cluster.getWorker(2).getMetric("mapped_records_total")).isZero();
    assertThat(
            cluster
                .leaderMessages
                .get(cluster.leaderMessages.size() - 1)
                .getTimelineReport()
                .getEpoch())
        .isEqualTo(2);
  }

  @Test
  void usesNoShuffleBlockOfReplacedPlan() {
    cluster.launchMaps(2, cluster.createLaunch(createHeader(1, 2), 0, 100));
    cluster.commonPoll.setReplanCount(1);
    assertThat(cluster.pollWorker(0).getAttemptsList()).isEmpty();
    cluster.pollWorker(2);
    cluster.assignBothPartitions();
    cluster.launchMaps(2, cluster.createLaunch(createHeader(1, 2).setPlanHash(9), 1, 5));
    assertThat(cluster.writes).isEmpty();
    cluster.launchMaps(2, cluster.createLaunch(createHeader(1, 2).setPlanHash(9), 0, 1));
    assertThat(cluster.listTotals(1)).hasSize(KEY_COUNT).containsOnly(6L);
  }

  @Test
  void abandonsAttemptsWhenForkIsResolved() {
    long incarnation = cluster.pollWorker(0).getIncarnation();
    cluster.commonPoll.setTimeline(
        TimelineUpdate.newBuilder().setMark(TimelineMark.newBuilder().setHistoryNumber(1)));
    cluster.pollWorker(0);
    WorkerReport report = cluster.pollWorker(0);
    assertThat(report.getIncarnation()).isNotEqualTo(incarnation);
    assertThat(report.getAttemptsList()).isEmpty();
  }

  @Test
  void answersHeartbeatWithoutProgressAndKeepsLoadShare() {
    assertThat(
            cluster
                .pollWorker(0, poll -> poll.setHeartbeat(true).setLoadSharePercent(80))
                .getAttemptsList())
        .isEmpty();
    assertThat(cluster.pollWorker(0).getLoadSharePercent()).isEqualTo(80);
  }

  private BatchLaunch.Builder createRelayedLaunch(int rangeIndex, long amount) {
    return cluster
        .createLaunch(createHeader(1, 2), rangeIndex, amount)
        .setRoutes(
            Routes.newBuilder().addRows(ExecutorCluster.createRow(0, 1)).build().toByteString())
        .setRelay(
            RelayAssignment.newBuilder()
                .setRelay("w3")
                .setLaunchNumber(1)
                .setRowRangeCount(2)
                .setLaunchRangeCount(2));
  }
}
