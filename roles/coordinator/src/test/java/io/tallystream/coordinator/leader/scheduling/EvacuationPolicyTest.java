package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class EvacuationPolicyTest {
  /** Eight workers. The only partition runs on w0, and w0 to w2 store its checkpoint of batch 2. */
  private final PolicyTable table =
      new PolicyTable(
          EvacuationPolicy::new,
          () ->
              TestCluster.createSettled(8, 1, Map.of())
                  .publishBatches(6)
                  .releaseBatches(2)
                  .storeCheckpoint(0, 2, 0, 1, 2)
                  .runAttempt(0, 0, 6));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("healthy worker", cluster -> {}),
        table.createRow(
            "slow link",
            cluster -> cluster.degradeWorker(0, true),
            "start p0 on w1 from 2, committing after 5: EVACUATION"),
        table.createRow(
            "loading replacement",
            cluster ->
                cluster
                    .runAttempt(0, 1, 2)
                    .reportProgress(1, progress -> progress.setLoading(true))
                    .degradeWorker(0, true)),
        table.createRow(
            "move that loads at a low priority",
            cluster -> cluster.startBackgroundLoad(0, 1).degradeWorker(0, true),
            "stop p0 on w1: OBSOLETE"),
        table.createRow(
            "slow disk, on time", cluster -> cluster.planBatches(7).degradeWorker(0, false)),
        table.createRow(
            "slow disk, late",
            cluster -> cluster.planBatches(7).degradeWorker(0, false).advanceTime(400),
            "start p0 on w1 from 2, committing after 5: EVACUATION"),
        table.createRow(
            "slow disk, late, with a loaded replacement",
            cluster ->
                cluster.planBatches(7).runAttempt(0, 1, 2).degradeWorker(0, false).advanceTime(400),
            "stop p0 on w0: EVACUATION"),
        table.createRow(
            "two degraded attempts get one replacement",
            cluster -> cluster.runAttempt(0, 1, 6).degradeWorker(0, true).degradeWorker(1, true),
            "start p0 on w2 from 2, committing after 5: EVACUATION"),
        table.createRow(
            "healthy second attempt",
            cluster -> cluster.runAttempt(0, 2, 3).degradeWorker(0, true),
            "stop p0 on w0: EVACUATION"),
        table.createRow(
            "no healthy replica",
            cluster -> cluster.degradeWorker(0, true).degradeWorker(1, false).disconnectWorker(2)));
  }
}
