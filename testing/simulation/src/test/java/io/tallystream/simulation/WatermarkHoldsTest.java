package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.WatermarkHold;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.WatermarkHolds;
import io.tallystream.simulation.model.WindowedUsageModel;
import java.util.List;
import java.util.UUID;

/** A logged hold outlasts its sender, the idle timeout, the leader and a power loss. */
class WatermarkHoldsTest extends ScenarioTestBase {
  private static final UUID HOLD_ID = new UUID(1, 2);
  private static final String KEY = WatermarkHolds.KEY_PREFIX + HOLD_ID;

  private final WatermarkHold.Builder hold =
      WatermarkHold.newBuilder().setDescription("a silent sender");

  @SeededTest
  void advancesOnlyToTheEventTimeOfAHold(long seed) {
    startWindowedCluster(seed);
    long boundMillis = getLastHeader().getCutTimeMillis() + 5_000;
    setValue(hold.setMinEventTimeMillis(boundMillis).build().toByteString());

    runFaults();

    assertThat(getLastHeader().getWatermarkMillis()).isEqualTo(boundMillis);
    setValue(hold.setMinEventTimeMillis(boundMillis + 1).build().toByteString());
    run.waitForBatches(20);
    assertThat(getLastHeader().getWatermarkMillis()).isEqualTo(boundMillis + 1);
    removeHold();
  }

  @SeededTest
  void awaitsARegisteredSourceThatNeverReports(long seed) {
    startWindowedCluster(seed);
    setValue(hold.build().toByteString());
    long watermarkMillis = getLastHeader().getWatermarkMillis();

    runFaults();

    assertThat(getLastHeader().getWatermarkMillis()).isEqualTo(watermarkMillis);
    removeHold();
  }

  private void startWindowedCluster(long seed) {
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(seed);
  }

  private void runFaults() {
    faults.killNodes(List.of(getLeader())).endFault();
    run.waitForBatches(20);
    faults.cutPower(cluster.listNodes()).endFault();
    simulator.runFor(90_000);
    assertThat(waitForAlarm("a silent sender")).contains(HOLD_ID.toString());
  }

  private void removeHold() {
    long heldMillis = getLastHeader().getWatermarkMillis();
    setValue(ByteString.EMPTY);
    run.waitUntil("a later watermark", () -> getLastHeader().getWatermarkMillis() > heldMillis);
    run.finishRun();
  }

  private void setValue(ByteString value) {
    simulator.countOccurrence("watermark_hold");
    SourceUpdate update =
        SourceUpdate.newBuilder()
            .addChanges(SourceCommands.createChange(KEY, readValue(), value))
            .build();
    ControlCommand command =
        SourceCommands.createCommand("hold-" + simulator.getNowMillis(), update);
    getLeader()
        .runOnCoordinator(coordinator -> coordinator.getJobs().submitCommand(command, batch -> {}));
    run.waitUntil("the update of the hold", () -> readValue().equals(value));
    String heldBy =
        getLeader()
            .callCoordinator(
                role -> role.getTime().findTimeStatus().orElseThrow().watermarkHeldBy());
    if (value.isEmpty()) {
      assertThat(heldBy).doesNotContain(HOLD_ID.toString());
    }
    run.waitForBatches(1);
  }

  private ByteString readValue() {
    return getLeader()
        .callCoordinator(role -> role.getMetadata().getSourceRegistry().getValue(KEY));
  }
}
