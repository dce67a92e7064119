package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.CommitRequest;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A worker with faulty memory sends one wrong output. Random seeds never do this, because attempts
 * agree within the fault model.
 */
class AlteredOutputTest extends ScenarioTestBase {
  @SeededTest
  void refusesOutputThatContinuesAnotherState(long seed) {
    startCluster(seed);
    alterNextCommit(output -> output.toBuilder().setPreviousHash(1).build());
    waitForAlarm("Two attempts produced different output");
    run.waitForBatches(10);
    run.finishRun();
    assertThat(getCount("ledger_checksum_conflicts_total")).isPositive();
  }

  @SeededTest
  void conflictAlarmOutlastsRestartOfEveryNode(long seed) {
    startCluster(seed);
    alterNextCommit(output -> output.toBuilder().setPreviousHash(1).build());
    waitForAlarm("Two attempts produced different output");
    run.waitForBatches(10);

    faults.cutPower(cluster.listNodes()).endFault();
    run.waitForBatches(10);
    waitForAlarm("Two attempts produced different output");

    wipeNodes(List.of(cluster.listNodes(Role.LEDGER).get(0)));
    run.waitForBatches(10);
    faults.cutPower(cluster.listNodes()).endFault();
    run.waitForBatches(10);
    waitForAlarm("Two attempts produced different output");
    run.finishRun();
  }

  @SeededTest
  void discardsCommittedOutputWhoseControlTotalsAreWrong(long seed) {
    startCluster(seed);
    alterNextCommit(
        output ->
            output.toBuilder()
                .clearRows()
                .setOutputHash(1)
                .setTotals(output.getTotals().toBuilder().setShuffleChecksum(1))
                .build());
    waitForAlarm("is not published, because its outputs");
    run.waitForBatches(10);
    run.finishRun();
    assertThat(getCount("ledger_discards_total")).isPositive();
  }

  private void alterNextCommit(UnaryOperator<PartitionOutput> alteration) {
    alterNextCommit(cluster, alteration);
  }

  static void alterNextCommit(SimulatedCluster cluster, UnaryOperator<PartitionOutput> alteration) {
    MessageFaults messageFaults = cluster.getMessageFaults();
    messageFaults.addInterceptor(
        message -> {
          if (cluster.hasAlteredOutput() || !message.envelope().hasCommitRequest()) {
            return false;
          }
          cluster.recordAlteredOutput();
          CommitRequest.Builder request = message.envelope().getCommitRequest().toBuilder();
          request.setCommits(
              0,
              request.getCommits(0).toBuilder()
                  .setOutput(alteration.apply(request.getCommits(0).getOutput())));
          Envelope envelope = Envelope.newBuilder().setCommitRequest(request).build();
          messageFaults.deliverMessage(
              new Message(message.sender(), message.recipient(), envelope));
          return true;
        });
  }
}
