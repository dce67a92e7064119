package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three machines, each with a coordinator, a ledger node and a worker, and no checkpoint. */
class RecoveryFromLedgerTest extends ScenarioTestBase {
  private static final long LEDGER_HEAP_BYTES = 64 << 10;

  /** A request to a silent standby times out after 2 s. */
  private static final long MAX_STALL_MILLIS = 4_000;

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
  void usesNoWarmStateWithoutFaultOrJobUpgrade(long seed) {
    configureMachines();
    createCluster(seed);
    run.stopCommands();
    run.waitForBatches(70);

    assertThat(getCount("warm_states_used_total")).isZero();
    run.finishRun();
  }

  @SeededTest
  void takesOverLostMachineFromWarmStatesWithoutOldInput(long seed) {
    startMachines(seed);
    // Shards reopen at a schema change, and the late batch can start a speculative attempt.
    long initialCount = getCount("warm_states_used_total");
    long publishedBatch = run.getPublishedBatch();
    List<Long> mappedBatches = recordMappedBatches();
    ActiveFault outage = faults.cutPower(listMachine(0));
    run.waitForBatches(5);

    assertThat(getCount("warm_states_used_total") - initialCount)
        .isEqualTo(shape.getPartitionCount() / 3);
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

  /** The ledger's heaps are small, so the state has several pages. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "1, false"})
  void publishesIfALedgerNodePausesDuringAStateFetch(int pageIndex, boolean pausesSource) {
    shape.setWorkerCount(4).setShardCount(2).setDomainCount(4).setPartitionCount(2);
    traffic = new TrafficProfile(3, 5_000, 8, 100, 0, 0, 0, 0, false);
    createCluster(pageIndex + 1);
    ActiveFault restart = faults.killNodes(cluster.listNodes(Role.LEDGER));
    faults.listHosts(Role.LEDGER).forEach(host -> host.setMaxHeapBytes(LEDGER_HEAP_BYTES));
    restart.endFault();
    simulator.runFor(8_000);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    String owner = waitForMessage(message -> message.envelope().hasCommitRequest()).sender();

    ActiveFault outage = faults.killNodes(List.of(cluster.getNode(owner)));
    Message request = waitForMessage(message -> message.envelope().hasStateRequest());
    for (int index = 0; index < pageIndex; index++) {
      request = waitForMessage(message -> message.envelope().getStateRequest().hasPosition());
    }
    String source = request.recipient();
    ActiveFault pause =
        faults.pauseNode(
            cluster.listNodes(Role.LEDGER).stream()
                .filter(node -> node.toString().equals(source) == pausesSource)
                .findFirst()
                .orElseThrow());

    assertThat(measureMaxStall(10)).isLessThan(MAX_STALL_MILLIS);
    pause.endFault();
    outage.endFault();
    faults
        .listHosts(Role.LEDGER)
        .forEach(host -> host.setMaxHeapBytes(SimulatedHost.DEFAULT_HEAP_BYTES - 1));
    run.finishRun();
  }

  private void startMachines(long seed) {
    configureMachines();
    startCluster(seed);
    simulator.runFor(10_000);
  }

  private void configureMachines() {
    shape
        .setWorkerCount(3)
        .setShardCount(3)
        .setDomainCount(3)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000);
    model = new WindowedUsageModel(shape.getPartitionCount());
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
