package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.FaultyJobModel;
import io.tallystream.simulation.runtime.MessageFaults.Interceptor;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.ArrayList;
import java.util.List;

/** Orders of events around replans that random seeds rarely reach. */
class ReplanTest extends ScenarioTestBase {
  private static final long ROUND_MILLIS = 2_000;

  private final List<Message> checkpointOffers = new ArrayList<>();

  /**
   * A worker takes an image after a batch that is then replanned. Its next poll says that the batch
   * is published, and has no assignment that would end the attempt.
   */
  @SeededTest
  void storesNoCheckpointOfReplacedPlan(long seed) {
    model = new FaultyJobModel();
    startCluster(seed);
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.envelope().getStorage().hasCheckpointOffer()) {
                checkpointOffers.add(message);
              }
            });
    run.waitUntil("a replan of a batch with an image", this::dropPollsDuringStall);
    run.finishRun();
  }

  /** Nearly every batch of the backlog has a poison record, and only one batch runs at a time. */
  @SeededTest
  void drainsBacklogOfPoisonedBatchesWithLongPollInterval(long seed) {
    model = new FaultyJobModel();
    traffic = new TrafficProfile(4, 18, 23, 54, 0, 0, 0, 0, false);
    shape
        .setBatchIntervalMillis(117)
        .putSetting(CoordinatorSettings.POLL_INTERVAL, 400)
        .putSetting(CoordinatorSettings.MAX_UNPUBLISHED_BATCHES, 1)
        .putSetting(CoordinatorSettings.MAX_BATCH_RECORDS, 263);
    createCluster(seed);
    run.stopCommands();
    run.waitForBatches(1);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    run.waitUntil("the backlog", () -> getAcknowledgedCount() > 55_000);
    outage.endFault();
    run.finishRun();
    assertThat(getCount("replans_total")).isGreaterThan(50);
  }

  /** Returns whether the stalled batch was replanned while the worker received no polls. */
  private boolean dropPollsDuringStall() {
    Message report = waitForMessage(this::reportsUnpublishedImage);
    String workerName = report.sender();
    long stalledBatch = run.getHistory().getIntentBatch() + 1;
    long plannedBatch = run.getHistory().getPlannedBatch();
    BatchPlan stalledPlan = run.getHistory().getPlan(stalledBatch);
    Interceptor pollLoss =
        message -> message.recipient().equals(workerName) && message.envelope().hasWorkerPoll();
    cluster.getMessageFaults().addInterceptor(pollLoss);
    run.waitUntil("the end of the stall", () -> run.getPublishedBatch() > plannedBatch);
    simulator.runFor(ROUND_MILLIS);
    checkpointOffers.clear();
    cluster.getMessageFaults().removeInterceptor(pollLoss);
    simulator.runFor(ROUND_MILLIS);
    if (run.getHistory().getPlan(stalledBatch).equals(stalledPlan)) {
      return false;
    }
    assertThat(checkpointOffers)
        .filteredOn(offer -> offer.sender().equals(workerName))
        .extracting(
            offer -> offer.envelope().getStorage().getCheckpointOffer().getCheckpoint().getBatch())
        .noneMatch(batch -> batch >= stalledBatch && batch <= plannedBatch);
    return true;
  }

  private boolean reportsUnpublishedImage(Message message) {
    return !message.envelope().getWorkerReport().getAttemptsList().isEmpty()
        && !cluster.findLeader().orElseThrow().status().alarms().isEmpty()
        && message.envelope().getWorkerReport().getAttemptsList().stream()
            .anyMatch(
                attempt ->
                    attempt.getCheckpointing()
                        && attempt.getCommittedBatch() > run.getHistory().getIntentBatch());
  }
}
