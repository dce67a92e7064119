package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.ArrayList;
import java.util.List;

/** Three machines, each with a coordinator, a ledger node and a worker, and no checkpoint. */
class RecoveryFromLedgerTest extends ScenarioTestBase {
  @SeededTest
  void commitsWithinEachMachine(long seed) {
    startMachines(seed);
    List<Message> commits = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.envelope().hasCommitRequest()) {
                commits.add(message);
              }
            });
    run.waitForBatches(10);

    assertThat(commits)
        .isNotEmpty()
        .allMatch(message -> getDomain(message.sender()).equals(getDomain(message.recipient())));
    run.finishRun();
  }

  @SeededTest
  void takesOverLostMachineFromWarmStatesWithoutOldInput(long seed) {
    startMachines(seed);
    long publishedBatch = run.getPublishedBatch();
    List<Long> mappedBatches = recordMappedBatches();
    ActiveFault outage = faults.cutPower(listMachine(0));
    run.waitForBatches(5);

    assertThat(getCount("warm_states_used_total")).isEqualTo(shape.getPartitionCount() / 3);
    assertThat(mappedBatches).isNotEmpty().allMatch(batch -> batch >= publishedBatch - 1);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void restartsAllNodesWithoutOldInput(long seed) {
    startMachines(seed);
    long publishedBatch = run.getPublishedBatch();
    List<Long> mappedBatches = recordMappedBatches();
    faults.cutPower(cluster.listNodes()).endFault();
    run.waitForBatches(5);

    assertThat(mappedBatches).isNotEmpty().allMatch(batch -> batch >= publishedBatch - 1);
    run.finishRun();
  }

  @SeededTest
  void replaysLineageWhenPrimaryAndCopyAreLostWithTheWorkers(long seed) {
    startMachines(seed);
    List<Long> mappedBatches = recordMappedBatches();
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.WORKER));
    wipeNodes(cluster.listNodes(Role.LEDGER).subList(0, 2));
    outage.endFault();
    run.waitForBatches(5);

    assertThat(mappedBatches).contains(1L);
    run.finishRun();
  }

  private void startMachines(long seed) {
    shape
        .setWorkerCount(3)
        .setShardCount(3)
        .setDomainCount(3)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000);
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(seed);
    simulator.runFor(10_000);
  }

  private List<Long> recordMappedBatches() {
    List<Long> batches = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.envelope().hasBatchLaunch()) {
                batches.add(message.envelope().getBatchLaunch().getHeader().getBatch());
              }
            });
    return batches;
  }

  private List<SimulatedNode> listMachine(int index) {
    return cluster.listNodes().stream()
        .filter(node -> node.getSpec().domain().equals("domain-" + index))
        .toList();
  }

  private String getDomain(String nodeName) {
    return cluster.getNode(nodeName).getSpec().domain();
  }
}
