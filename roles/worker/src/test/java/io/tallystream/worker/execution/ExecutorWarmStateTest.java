package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StateResponse;
import io.tallystream.protocol.proto.StateSource;
import io.tallystream.protocol.proto.WarmStateCommand;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state of partition 0 that w3 keeps ready, from the standby on l1. */
class ExecutorWarmStateTest {
  private final ExecutorCluster cluster = new ExecutorCluster();

  @BeforeEach
  void requestFirstState() {
    sendCommand(20);
  }

  @Test
  void requestsOnlyLaterChangesAndAtMostEveryEighthBatch() {
    answerLastRequest(StateResponse.newBuilder().setFound(true));
    sendCommand(28);
    answerLastRequest(StateResponse.newBuilder().setFound(true));
    sendCommand(35);
    assertThat(listRequests()).containsExactly("20 after 0", "28 after 20");
  }

  @Test
  void takesOverWithChangesSinceWarmState() {
    answerLastRequest(StateResponse.newBuilder().setFound(true));
    takeOver();
    sendCommand(40);
    assertThat(listRequests()).containsExactly("20 after 0", "22 after 20");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverWithWholeStateAfterAbsentOrDamagedUpdate(boolean found) {
    answerLastRequest(
        StateResponse.newBuilder().setFound(found).addChunks(ByteString.copyFromUtf8("damaged")));
    takeOver();
    assertThat(listRequests()).containsExactly("20 after 0", "22 after 0");
  }

  @Test
  void dropsStateThatLeaderNoLongerNames() {
    answerLastRequest(StateResponse.newBuilder().setFound(true));
    cluster.simulator.runFor(Timeouts.LOSS_MILLIS);
    takeOver();
    assertThat(listRequests()).containsExactly("20 after 0", "22 after 0");
  }

  private void sendCommand(long batch) {
    cluster.pollWorker(
        3,
        poll ->
            poll.addWarmStates(
                WarmStateCommand.newBuilder().setSource(createSource(batch)).addPartitions(0)));
  }

  private void takeOver() {
    cluster.assignAttempt(3, cluster.createSpec(0).setStateSource(createSource(22)));
  }

  private void answerLastRequest(StateResponse.Builder response) {
    cluster.answerRequest(
        "l1",
        "w3",
        cluster.stateRequests.get(cluster.stateRequests.size() - 1).envelope(),
        Envelope.newBuilder().setStateResponse(response));
  }

  private List<String> listRequests() {
    return cluster.stateRequests.stream()
        .map(request -> request.envelope().getStateRequest())
        .map(
            request ->
                "%d after %d"
                    .formatted(request.getSource().getBatch(), request.getBase().getBatch()))
        .toList();
  }

  private static StateSource.Builder createSource(long batch) {
    return StateSource.newBuilder().setNode("l1").setBatch(batch);
  }
}
