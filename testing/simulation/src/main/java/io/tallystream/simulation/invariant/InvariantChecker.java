package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.Simulator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Observes a cluster and passes what it sees to every {@link Invariant}. */
public final class InvariantChecker {
  private static final long STATUS_INTERVAL_MILLIS = 1_000;

  // An audit recovers every worker's disk, so only a sample of the events triggers one.
  private static final double ACKNOWLEDGEMENT_AUDIT_PROBABILITY = 0.01;
  private static final double PLAN_AUDIT_PROBABILITY = 0.03;
  private static final double RELEASE_AUDIT_PROBABILITY = 0.2;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final BatchHistory history;
  private final BatchesArePublishedInOrder publications;
  private final List<Invariant> invariants;
  private final Map<String, Long> checkedBatchByCoordinator = new HashMap<>();
  private int replanCount;

  public InvariantChecker(SimulatedCluster cluster, BatchHistory history) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.history = history;
    int partitionCount = cluster.getSpec().partitionCount();
    publications = new BatchesArePublishedInOrder(history, cluster.getSpec());
    invariants =
        List.of(
            new AcknowledgedRecordsAreDurable(history),
            new OnlyMembersAcceptInput(cluster),
            new RemovedLedgerNodesHoldNothing(cluster),
            new LevelRisesOnlyWithFullSupport(cluster),
            new ManifestsAreDisjoint(history),
            new PlansAreCommittedAndDurable(history),
            new AttemptsAgree(history, cluster.getSchemas(), partitionCount),
            publications,
            new StaleEpochsAreRejected(cluster),
            new StoredChangelogsApply(cluster),
            new ForksStopTheCluster(cluster),
            new PublishedPlansNeverChange(),
            new PublishedBatchesAreArchived(cluster, history),
            new LineageIsRetained(history, partitionCount),
            new RepairRestoresAllCopies(cluster, history),
            new SavedRecordsAreBilledOnce(history),
            new RecordsAreReversedOnce(history),
            new OnlyAdmittedOffsetsAreBilled(history),
            new FilesAreBilledAsRegistered(cluster, history, publications::getPublishedBatch),
            new SendersForgetOnlyPublishedRecords(
                cluster, history, publications::getPublishedBatch),
            new OutputsAreVisibleOnce(cluster, history),
            new TotalsAreBatchPrefix(history),
            new NothingIsDroppedSilently(history),
            new PlanTimeFollowsTrueTime(cluster),
            new OnlySendersMakeRecordsLate(cluster, history.getRecords()),
            new AlarmsAreJustified(cluster, history.getRecords()));
    cluster.getMessageFaults().addSendListener(this::handleSentMessage);
    cluster
        .getMessageFaults()
        .addDeliveryListener(
            message -> checkAll(invariant -> invariant.checkDeliveredMessage(message)));
    history
        .getRecords()
        .addAcknowledgementListener(records -> sampleAudit(ACKNOWLEDGEMENT_AUDIT_PROBABILITY));
    checkLeaderStatus();
  }

  /** Returns the latest batch that every shard has published at some time. */
  public long getPublishedBatch() {
    return publications.getPublishedBatch();
  }

  public void checkLedgerRead(LedgerRead read) {
    checkAll(invariant -> invariant.checkLedgerRead(read));
  }

  /** Checks what the workers' disks would hold after a power loss. */
  public void auditDurableState() {
    runAudit(Invariant::checkDurableState);
  }

  /** Like {@link #auditDurableState}, when the leader has reported that damage is repaired. */
  public void auditRepairedState() {
    runAudit(
        (invariant, state) -> {
          invariant.checkDurableState(state);
          invariant.checkRepairedState(state);
        });
  }

  public void checkFinalState(long visibleBatch) {
    checkAll(invariant -> invariant.checkFinalState(visibleBatch));
    auditDurableState();
  }

  private void checkLeaderStatus() {
    cluster
        .findLeader()
        .ifPresent(leader -> checkAll(invariant -> invariant.checkLeaderStatus(leader.status())));
    simulator.schedule(STATUS_INTERVAL_MILLIS, this::checkLeaderStatus);
  }

  /** A coordinator can act on its metadata only by sending, so it is inspected at every message. */
  private void handleSentMessage(Message message) {
    SimulatedNode sender = cluster.getNode(message.sender());
    boolean isFirstStatus = message.envelope().getShardStatus().getStatusNumber() == 1;
    if (isFirstStatus && sender.hasLatentDamage()) {
      sender.recordDamage();
    }
    Coordinator coordinator = sender.findCoordinator();
    if (coordinator != null) {
      inspectMetadata(message.sender(), coordinator.getMetadata());
    }
    checkAll(invariant -> invariant.checkSentMessage(message));
  }

  private void inspectMetadata(String coordinatorName, Metadata metadata) {
    long plannedBatch = metadata.getPlannedBatch();
    if (metadata.getPlans().getReplanCount() > replanCount) {
      replanCount = metadata.getPlans().getReplanCount();
      replacePlans(metadata);
    }
    Long checkedBatch = checkedBatchByCoordinator.put(coordinatorName, plannedBatch);
    long firstBatch = checkedBatch == null ? 1 : checkedBatch + 1;
    for (long batch = Math.max(firstBatch, metadata.getReleasedBatch());
        batch <= plannedBatch;
        batch++) {
      BatchPlan plan = metadata.getPlan(batch);
      if (batch <= history.getPlannedBatch()
          && metadata.getPlans().getReplanCount() < replanCount
          && history.findPlan(plan.getManifest().getHeader().getPlanHash()) == null) {
        checkAll(invariant -> invariant.checkReplacedPlan(plan));
        history.addReplacedPlan(plan);
      } else if (batch <= history.getPlannedBatch()) {
        checkAll(invariant -> invariant.checkRepeatedPlan(plan));
      } else {
        checkAll(invariant -> invariant.checkNewPlan(plan));
        history.addPlan(plan);
        sampleAudit(PLAN_AUDIT_PROBABILITY);
      }
    }
    history.getKafkaTopics().addEntries(metadata);
    while (history.getIntentBatch() < metadata.getIntentBatch()) {
      history.addIntent();
      checkAll(invariant -> invariant.checkIntent(history.getIntentBatch()));
    }
    if (metadata.getReleasedBatch() > history.getReleasedBatch()) {
      history.setReleasedBatch(metadata.getReleasedBatch());
      checkAll(invariant -> invariant.checkRelease(history.getReleasedBatch()));
      sampleAudit(RELEASE_AUDIT_PROBABILITY);
    }
  }

  private void replacePlans(Metadata metadata) {
    long lastBatch = Math.min(metadata.getPlannedBatch(), history.getPlannedBatch());
    for (long batch = Math.max(1, metadata.getReleasedBatch()); batch <= lastBatch; batch++) {
      BatchPlan plan = metadata.getPlan(batch);
      if (!plan.equals(history.getPlan(batch))) {
        checkAll(invariant -> invariant.checkReplacingPlan(plan));
        history.replacePlan(plan);
      }
    }
  }

  private void sampleAudit(double probability) {
    if (simulator.drawChance(probability)) {
      auditDurableState();
    }
  }

  private void runAudit(BiConsumer<Invariant, DurableState> check) {
    simulator.countOccurrence("durability_audit");
    runCheck(
        () -> {
          DurableState state = new DurableState(cluster);
          checkAll(invariant -> check.accept(invariant, state));
        });
  }

  private void checkAll(Consumer<Invariant> check) {
    runCheck(() -> invariants.forEach(check));
  }

  /** Fails the run even if the node in whose event the check runs catches the error. */
  private void runCheck(Runnable check) {
    try {
      check.run();
    } catch (AssertionError violation) {
      simulator.reportFailure(violation);
      throw violation;
    }
  }
}
