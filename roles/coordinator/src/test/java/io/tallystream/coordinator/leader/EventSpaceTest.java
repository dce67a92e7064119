package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.planning.EventSpaceGuard;
import io.tallystream.protocol.events.EventConsumers;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class EventSpaceTest {
  private final FakeCluster cluster = new FakeCluster(4, 1, 4, Map.of());

  @Test
  void plansCursorsButNoInputWhileEventsFillADisk() {
    cluster.publishBatches(2);
    cluster
        .getWorker(0)
        .sendToLeader(
            Envelope.newBuilder()
                .setNodeAlarm(EventSpaceGuard.EVENTS_FILL_DISK.createAlarm("l0", "")));
    cluster.waitForAlarm(EventSpaceGuard.EVENTS_FILL_DISK.code());
    cluster.writeBlock(10);
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getPlannedBatch()).isEqualTo(2);

    SourceUpdate.Builder update =
        SourceUpdate.newBuilder()
            .addChanges(
                SourceUpdate.Change.newBuilder()
                    .setKey(EventConsumers.KEY_PREFIX + "alerts")
                    .setValue(EventConsumers.encodeBatch(2)));
    cluster.<OptionalLong>requestResult(
        (coordinator, onResult) ->
            coordinator
                .getJobs()
                .submitCommand(SourceCommands.createCommand("cursor", update.build()), onResult));
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getLastHeader().getConsumedEventBatch()).isEqualTo(2);
    assertThat(cluster.getMetadata().getPlannedBatch()).isLessThanOrEqualTo(4);
    assertThat(cluster.listAlarmCodes()).contains(EventSpaceGuard.EVENTS_FILL_DISK.code());

    long plannedBatch = cluster.getMetadata().getPlannedBatch();
    cluster.simulator.runFor(30_000);
    assertThat(
            cluster
                .getMetadata()
                .getPlans()
                .countRecords(plannedBatch, cluster.getMetadata().getPlannedBatch()))
        .isEqualTo(10);
  }
}
