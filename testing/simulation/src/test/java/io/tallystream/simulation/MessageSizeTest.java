package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.IntSummaryStatistics;

/** The messages of a backlog whose records all have one key. */
class MessageSizeTest extends ScenarioTestBase {
  private static final int LIMIT_BYTES = 2_048;

  @SeededTest
  void boundsSliceByRangeBytes(long seed) {
    shape.putSetting(CoordinatorSettings.MAX_RANGE_BYTES, LIMIT_BYTES);
    assertThat(measureLargestMessage(seed, BodyCase.SHUFFLE_MESSAGE, 0))
        .isBetween(1, 2 * LIMIT_BYTES);
  }

  @SeededTest
  void boundsCommitOfRejectsByBatchBytes(long seed) {
    shape
        .putSetting(CoordinatorSettings.MAX_BATCH_BYTES, LIMIT_BYTES)
        .putSetting(CoordinatorSettings.MAX_UNPUBLISHED_BATCHES, 1);
    assertThat(measureLargestMessage(seed, BodyCase.COMMIT_REQUEST, 1))
        .isBetween(1, 8 * LIMIT_BYTES);
  }

  @SeededTest
  void sendsLargeSliceInChunks(long seed) {
    shape.putSetting(MessengerSettings.MAX_QUEUED_BYTES, LIMIT_BYTES);
    assertThat(measureLargestMessage(seed, BodyCase.SHUFFLE_MESSAGE, 0))
        .isGreaterThan(4 * LIMIT_BYTES);
    assertThat(getCount("messenger_chunked_messages_total")).isPositive();
  }

  /** Returns the largest size of a {@code type} message while a backlog is processed. */
  private int measureLargestMessage(long seed, BodyCase type, double poisonProbability) {
    traffic = new TrafficProfile(4, 1, 20, 100, 0, 0, 0, poisonProbability, false);
    startCluster(seed);
    IntSummaryStatistics sizes = new IntSummaryStatistics();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.envelope().getBodyCase() == type) {
                sizes.accept(message.envelope().getSerializedSize());
              }
            });
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(20_000);
    outage.endFault();
    run.finishRun();
    return sizes.getMax();
  }
}
