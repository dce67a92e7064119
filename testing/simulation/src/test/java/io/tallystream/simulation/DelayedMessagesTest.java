package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.MessageFaults.Interceptor;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Messages from or for a process arrive after another process has replaced it. */
class DelayedMessagesTest extends ScenarioTestBase {
  @SeededTest
  void electsNoEmptyLogWithVotesForEarlierProcess(long seed) {
    startCluster(seed);
    List<SimulatedNode> followers = new ArrayList<>(cluster.listNodes(Role.COORDINATOR));
    followers.remove(getLeader());
    String candidate = followers.get(0).getSpec().name();
    String voter = followers.get(1).getSpec().name();
    int nextTerm = (int) cluster.findLeader().orElseThrow().status().epoch() + 1;
    Interceptor keepLogEmpty =
        message ->
            message.recipient().equals(candidate)
                && !message.envelope().getRaft().hasProbeResponse();
    cluster.getMessageFaults().addInterceptor(keepLogEmpty);
    wipeNodes(followers.subList(0, 1));
    List<Message> appends =
        collectMessages(
            message ->
                message.sender().equals(candidate) && message.envelope().getRaft().hasAppend());
    simulator.runFor(1_000);
    for (RaftMessage.Builder grant :
        List.of(
            RaftMessage.newBuilder().setPreVoteResponse(true),
            RaftMessage.newBuilder().setVoteResponse(true))) {
      Envelope envelope = Envelope.newBuilder().setRaft(grant.setTerm(nextTerm)).build();
      cluster.getMessageFaults().deliverMessage(new Message(voter, candidate, envelope));
      simulator.runFor(50);
    }
    assertThat(appends).isEmpty();
    cluster.getMessageFaults().removeInterceptor(keepLogEmpty);
    run.waitForBatches(10);
    run.finishRun();
  }

  @SeededTest
  void ignoresStatusesOfEarlierShardProcess(long seed) {
    startCluster(seed);
    List<SimulatedNode> shard = cluster.listNodes(Role.LEDGER).subList(0, 1);
    List<Message> statuses =
        collectMessages(
            message ->
                message.sender().equals(shard.get(0).getSpec().name())
                    && message.envelope().hasShardStatus());
    run.waitForBatches(3);
    List<Message> oldStatuses = List.copyOf(statuses);
    faults.killNodes(shard).endFault();
    run.waitForBatches(30);
    ActiveFault outage = faults.killNodes(shard);
    List<Message> discards = collectMessages(message -> message.envelope().hasDiscard());
    for (Message status : oldStatuses) {
      cluster.getMessageFaults().deliverMessage(status);
      simulator.runFor(300);
    }
    assertThat(discards).isEmpty();
    outage.endFault();
    run.finishRun();
  }

  /** Returns a list to which every matching message is added as it is sent. */
  private List<Message> collectMessages(Predicate<Message> filter) {
    List<Message> messages = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (filter.test(message)) {
                messages.add(message);
              }
            });
    return messages;
  }
}
