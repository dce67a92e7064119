package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.ingest.IngestSettings;
import java.util.ArrayList;
import java.util.List;

/** Producers wait for slow consumers, and nothing that merely waits is sent again. */
class FlowControlTest extends ScenarioTestBase {
  @SeededTest
  void sendsEachCommitOnceToPausedLedger(long seed) {
    shape.setShardCount(1);
    startCluster(seed);
    List<PartitionCommit> commits = recordCommits();

    ActiveFault pause = faults.pauseNode(cluster.listNodes(Role.LEDGER).get(0));
    simulator.runFor(10_000);

    assertThat(commits).isNotEmpty().doesNotHaveDuplicates();
    pause.endFault();
    run.finishRun();
  }

  @SeededTest
  void stopsMappersBehindRelayWhoseReducerIsSlow(long seed) {
    shape
        .setWorkerCount(4)
        .putSetting(CoordinatorSettings.RELAY_WORKER_COUNT, 2)
        .putSetting(CoordinatorSettings.MAX_RANGE_RECORDS, 50)
        .putSetting(IngestSettings.MAX_BLOCK_RECORDS, 50)
        .putSetting(MessengerSettings.MAX_QUEUED_BYTES, 4_096);
    traffic = new TrafficProfile(4, 1, 20, 100, 0, 0, 0, 0, false);
    startCluster(seed);
    for (SimulatedNode source : cluster.listNodes(Role.WORKER)) {
      for (SimulatedNode target : cluster.listNodes(Role.WORKER)) {
        simulator.getNetwork().setExtraDelay(source.getHost(), target.getHost(), 20);
      }
    }
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(20_000);
    outage.endFault();

    waitForMessage(message -> message.envelope().getRelayCredit().getWithheld());

    run.finishRun();
    assertThat(getCount("map_backpressure_waits_total")).isPositive();
    assertThat(getCount("messenger_dropped_messages_total")).isZero();
  }

  private List<PartitionCommit> recordCommits() {
    List<PartitionCommit> commits = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> commits.addAll(message.envelope().getCommitRequest().getCommitsList()));
    return commits;
  }
}
