package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.engine.JobCompiler;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StateResponse;
import io.tallystream.protocol.proto.StateSource;
import io.tallystream.worker.execution.ExecutorCluster.LedgerRequest;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt on w0 that starts from the state that l1 keeps as the copy of l0. */
class ExecutorRestoreTest {
  private final ExecutorCluster cluster = new ExecutorCluster();
  private final AttemptSpec.Builder spec =
      cluster.createSpec(0).setStateSource(StateSource.newBuilder().setNode("l1"));

  @BeforeEach
  void assignAttempt() {
    cluster.assignAttempt(0, spec);
  }

  @Test
  void reducesOnceStateHasArrived() {
    cluster
        .getWorker(0)
        .jobOverrides
        .replaceMethod(
            "adoptReplica",
            arguments -> JobCompiler.compileJob(ExecutorCluster.JOB, 2).createState(0));
    cluster.runBatch(1, 5);
    assertThat(cluster.pollWorker(0).getAttempts(0).getLoading()).isTrue();
    answerRequest(StateResponse.newBuilder().setFound(true));
    assertThat(cluster.listTotals(1)).containsOnly(5L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsAbsentOrUndecodableState(int chunkCount) {
    answerRequest(
        StateResponse.newBuilder()
            .setFound(chunkCount > 0)
            .addAllChunks(Collections.nCopies(chunkCount, ByteString.copyFromUtf8("damaged"))));
    assertThat(cluster.pollWorker(0).getAttempts(0).getSourceFailed()).isTrue();
  }

  @Test
  void asksPrimaryIfCopyDoesNotAnswer() {
    cluster.simulator.runFor(4_000);
    assertThat(cluster.stateRequests.stream().map(LedgerRequest::node).distinct())
        .containsExactly("l1", "l0");
  }

  @Test
  void asksPrimaryOfLaterViewAtOnce() {
    cluster.assignAttempt(0, spec.setViewNumber(1));
    assertThat(cluster.stateRequests).extracting(LedgerRequest::node).containsExactly("l1", "l0");
  }

  private void answerRequest(StateResponse.Builder response) {
    cluster.answerRequest(
        "l1",
        "w0",
        cluster.stateRequests.get(0).envelope(),
        Envelope.newBuilder().setStateResponse(response));
  }
}
