package io.tallystream.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.Revocations;
import io.tallystream.protocol.proto.ShuffleMessage;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.Network.Audience;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class NetworkMessengerTest {
  private static final NodeSpec FIRST = createNode("first", Role.WORKER);
  private static final NodeSpec SECOND = createNode("second", Role.LEDGER);
  private static final NodeSpec JOINING = createNode("joining", Role.WORKER);
  private static final ClusterSpec SPEC = createSpec("cluster", FIRST, SECOND);

  private final Map<String, Messenger> messengers = new HashMap<>();
  private final List<String> events = new ArrayList<>();
  private Simulator simulator = new Simulator(1);

  @Test
  void deliversToPeerAndSelfInOrder() {
    SimulatedHost first = startNode("first", SPEC);
    startNode("second", SPEC);

    sendNumbers(first, "second", 1, 2, 3);
    sendNumbers(first, "first", 4);

    assertThat(events)
        .containsExactly("first>second:1", "first>second:2", "first>second:3", "first>first:4");
  }

  @Test
  void repliesToSenderWithoutAddressUntilItIsRemoved() {
    SimulatedHost second = startNode("second", SPEC);
    SimulatedHost joining = startNode("joining", createSpec("cluster", SECOND, JOINING));

    sendNumbers(second, "joining", 1);
    sendNumbers(joining, "second", 2);
    sendNumbers(second, "joining", 3);
    runOn(second, () -> messengers.get("second").removePeer("joining"));
    sendNumbers(second, "joining", 4);
    runOn(second, () -> messengers.get("second").addPeer(JOINING));
    sendNumbers(second, "joining", 5);

    assertThat(events)
        .containsExactly(
            "joining>second:2", "second>joining:3", "joining lost second", "second>joining:5");
  }

  @Test
  void refusesNodeOfAnotherCluster() {
    SimulatedHost first = startNode("first", SPEC);
    startNode("second", createSpec("other", FIRST, SECOND));

    sendNumbers(first, "second", 1);

    assertThat(events).containsExactly("first lost second");
  }

  @Test
  void refusesMessageOfAnotherRole() {
    SimulatedHost first = startNode("first", SPEC);
    startNode("second", SPEC);

    Envelope.Builder fence = Envelope.newBuilder().setFence(Fence.getDefaultInstance());
    runOn(first, () -> messengers.get("first").sendMessage("second", fence));

    assertThat(events).containsExactlyInAnyOrder("first lost second", "second lost first");
  }

  @Test
  void dropsNoMessageBeyondQueueLimit() {
    Map<String, Long> settings = Map.of("peer_queue_bytes", 1024L);
    SimulatedHost first =
        startNode("first", new ClusterSpec("cluster", 1, 1000, false, SPEC.nodes(), settings));
    startNode("second", SPEC);
    simulator.getNetwork().setSocketBufferBytes(1024);

    sendNumbers(first, "second", new long[10_000]);

    assertThat(events).hasSize(10_000).containsOnly("first>second:0");
  }

  @Test
  void keepsQueueForPausedPeerUntilItFillsAnEighthOfTheHeap() {
    Map<String, Long> settings = Map.of("peer_queue_bytes", 1L << 20);
    SimulatedHost first =
        startNode("first", new ClusterSpec("cluster", 1, 1000, false, SPEC.nodes(), settings));
    SimulatedHost second = startNode("second", SPEC);
    first.setMaxHeapBytes(80 << 20);
    messengers
        .get("second")
        .setHandler(BodyCase.SHUFFLE_MESSAGE, (sender, envelope) -> events.add("slice"));
    Runnable sendSlice =
        () ->
            messengers
                .get("first")
                .sendMessage(
                    "second", Envelope.newBuilder().setShuffleMessage(createSlice(4 << 20)));
    sendNumbers(first, "second", 1);

    second.setPaused(true);
    runOn(first, sendSlice);
    runOn(first, sendSlice);
    simulator.runFor(10_000);
    second.setPaused(false);
    simulator.runFor(1_000);
    assertThat(events).containsExactly("first>second:1", "slice", "slice");

    events.clear();
    second.setPaused(true);
    for (int count = 0; count < 4; count++) {
      runOn(first, sendSlice);
    }
    assertThat(events).containsExactly("first lost second");
  }

  @Test
  void deliversEnvelopeLargerThanNetworkMessage() {
    SimulatedHost first = startNode("first", SPEC);
    startNode("second", SPEC);
    ShuffleMessage expected = createSlice(Audience.NODES.getMaxMessageBytes());
    messengers
        .get("second")
        .setHandler(
            BodyCase.SHUFFLE_MESSAGE,
            (sender, envelope) ->
                events.add("intact=" + envelope.getShuffleMessage().equals(expected)));

    runOn(
        first,
        () ->
            messengers
                .get("first")
                .sendMessage("second", Envelope.newBuilder().setShuffleMessage(expected)));

    simulator.runUntil("an event", 60_000, () -> !events.isEmpty());
    assertThat(events).containsExactly("intact=true");
  }

  @Test
  void dropsEnvelopeBeyondSizeLimitAndKeepsConnection() {
    SimulatedHost first = startNode("first", SPEC);
    startNode("second", SPEC);
    Envelope.Builder oversized =
        Envelope.newBuilder().setShuffleMessage(createSlice(Messenger.MAX_ENVELOPE_BYTES));

    runOn(first, () -> messengers.get("first").sendMessage("second", oversized));
    sendNumbers(first, "second", 1);

    assertThat(events).containsExactly("first>second:1");
  }

  @Test
  void refusesChunkedMessageOfAnotherRole() {
    Map<String, Long> settings = Map.of("peer_queue_bytes", 1024L);
    startNode("first", SPEC);
    SimulatedHost second =
        startNode("second", new ClusterSpec("cluster", 1, 1000, false, SPEC.nodes(), settings));

    Envelope.Builder slice = Envelope.newBuilder().setShuffleMessage(createSlice(1));
    runOn(second, () -> messengers.get("second").sendMessage("first", slice));

    assertThat(events).containsExactlyInAnyOrder("first lost second", "second lost first");
  }

  @Property(tries = 200)
  void recoversSoonAfterPartition(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 120) int partitionSeconds,
      @ForAll boolean rebooted) {
    simulator = new Simulator(seed);
    SimulatedHost first = startNode("first", SPEC);
    SimulatedHost second = startNode("second", SPEC);
    sendNumbers(first, "second", 0);
    simulator.getNetwork().isolateHosts(List.of(second));
    first.callOnEventLoop(
        () ->
            first
                .getEnvironment()
                .getEventLoop()
                .scheduleRepeating(100, () -> send("first", "second", 1)));
    if (rebooted) {
      second.cutPower();
      second.restartProcess();
    }
    simulator.runFor(partitionSeconds * 1000L + Math.floorMod(seed, 1000));
    events.clear();

    simulator.getNetwork().healNetwork();

    simulator.runUntil("a delivery", 1_600, () -> events.contains("first>second:1"));
    sendNumbers(second, "first", 2);
    assertThat(events).contains("second>first:2");
  }

  private SimulatedHost startNode(String name, ClusterSpec spec) {
    SimulatedHost host = simulator.createHost(name);
    host.startProcess(
        environment -> {
          Messenger messenger = NetworkMessenger.start(environment, spec, name);
          messenger.setHandler(
              BodyCase.REVOCATIONS,
              (sender, envelope) ->
                  events.add(sender + ">" + name + ":" + envelope.getRevocations().getVersion()));
          messenger.setHandler(BodyCase.FENCE, (sender, envelope) -> events.add("fence"));
          messenger.addDisconnectListener(peer -> events.add(name + " lost " + peer));
          messengers.put(name, messenger);
        });
    simulator.runFor(100);
    return host;
  }

  private void sendNumbers(SimulatedHost sender, String recipient, long... numbers) {
    runOn(
        sender,
        () -> {
          for (long number : numbers) {
            send(sender.getName(), recipient, number);
          }
        });
  }

  private void send(String sender, String recipient, long number) {
    Revocations.Builder body = Revocations.newBuilder().setVersion(number);
    messengers.get(sender).sendMessage(recipient, Envelope.newBuilder().setRevocations(body));
  }

  private void runOn(SimulatedHost host, Runnable action) {
    host.getEnvironment().getEventLoop().execute(action);
    simulator.runFor(500);
  }

  /** Repeats one array of random bytes until the shuffle blocks exceed {@code minByteCount}. */
  private static ShuffleMessage createSlice(int minByteCount) {
    byte[] bytes = new byte[100_003];
    new Random(1).nextBytes(bytes);
    List<ByteString> parts =
        Collections.nCopies(minByteCount / bytes.length + 1, ByteString.copyFrom(bytes));
    return ShuffleMessage.newBuilder().setShuffleBlocks(ByteString.copyFrom(parts)).build();
  }

  private static NodeSpec createNode(String name, Role role) {
    return new NodeSpec(name, role, name, name, 1, 2, 3);
  }

  private static ClusterSpec createSpec(String clusterId, NodeSpec... nodes) {
    return new ClusterSpec(clusterId, 1, 1000, false, List.of(nodes), Map.of());
  }
}
