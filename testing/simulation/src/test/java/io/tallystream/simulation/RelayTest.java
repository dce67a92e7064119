package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.ingest.IngestSettings;
import java.util.IntSummaryStatistics;

/** The shuffle through the relay grid. */
class RelayTest extends ScenarioTestBase {
  private static final int QUEUE_BYTES = 8_192;

  /** A message beyond the network's limit would halt the relay, again at every retry. */
  @SeededTest
  void splitsLargeBatchOfOneKeyIntoBoundedMessages(long seed) {
    shape
        .setWorkerCount(4)
        .putSetting(CoordinatorSettings.RELAY_WORKER_COUNT, 2)
        .putSetting(CoordinatorSettings.MAX_RANGE_RECORDS, 50)
        .putSetting(IngestSettings.MAX_BLOCK_RECORDS, 50)
        .putSetting(MessengerSettings.MAX_QUEUED_BYTES, QUEUE_BYTES);
    traffic = new TrafficProfile(4, 1, 20, 100, 0, 0, 0, 0, false);
    startCluster(seed);
    IntSummaryStatistics sizes = new IntSummaryStatistics();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.envelope().hasShuffleMessage() || message.envelope().hasRelayMessage()) {
                sizes.accept(message.envelope().getSerializedSize());
              }
            });
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(20_000);
    outage.endFault();
    run.finishRun();
    assertThat(getCount("relayed_ranges_total")).isGreaterThan(100);
    assertThat(sizes.getMax()).isLessThan(QUEUE_BYTES + QUEUE_BYTES / 4);
  }
}
