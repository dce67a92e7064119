package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.runtime.Endpoint;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SiteClientTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost site = simulator.createHost("site");
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<FakeReceiver> receivers = new ArrayList<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final List<Long> latenciesMillis = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private long nextSequence;

  @BeforeEach
  void startReceivers() {
    for (int index = 0; index < 3; index++) {
      FakeReceiver receiver = new FakeReceiver();
      Endpoint endpoint = new Endpoint("worker-" + index, 7000);
      SimulatedHost host = simulator.createHost(endpoint.host());
      host.startProcess(environment -> receiver.listen(environment, endpoint));
      hosts.add(host);
      receivers.add(receiver);
      endpoints.add(endpoint);
    }
    site.startProcess(environment -> {});
    simulator.runFor(100);
  }

  @Test
  void pipelinesFramesToHomeReceiver() {
    receivers.get(1).answerDelayMillis = 100;
    SiteClient client = createClient(1, options -> options);
    for (int index = 0; index < 20; index++) {
      sendFrame(client);
    }
    simulator.runFor(200);
    assertThat(latenciesMillis).hasSize(20);
    assertThat(countFrames()).containsExactly(0, 20, 0);
  }

  @Test
  void leavesPausedReceiverWithin500MillisAndReturnsAfterwards() {
    SiteClient client = createClient(0, options -> options);
    sendEverySecond(List.of(client), 6);
    hosts.get(0).setPaused(true);
    sendEverySecond(List.of(client), 26);
    assertThat(latenciesMillis).hasSize(32).allMatch(latency -> latency < 500);
    assertThat(latenciesMillis).filteredOn(latency -> latency > 100).hasSize(1);

    hosts.get(0).setPaused(false);
    sendEverySecond(List.of(client), 20);
    assertThat(receivers.get(0).frames).last().extracting(DataFrame::firstSequence).isEqualTo(51L);
    assertThat(countFrames().stream().mapToInt(Integer::intValue).sum()).isLessThanOrEqualTo(53);
  }

  @Test
  void spreadsClientsOfKilledReceiverAndRebalancesAfterRestart() {
    List<SiteClient> clients = new ArrayList<>();
    for (int affinity = 0; affinity < 300; affinity++) {
      clients.add(createClient(affinity, options -> options));
    }
    hosts.get(0).killProcess();
    sendEverySecond(clients, 1);
    assertThat(latenciesMillis).hasSize(300);
    assertThat(countFrames().subList(1, 3)).allMatch(count -> count > 125);

    hosts.get(0).restartProcess();
    simulator.runFor(16_000);
    receivers.forEach(receiver -> receiver.frames.clear());
    sendEverySecond(clients, 1);
    assertThat(countFrames()).containsExactly(100, 100, 100);
  }

  @Test
  void stopsResendingWhenAllReceiversAreSlow() {
    receivers.forEach(receiver -> receiver.answerDelayMillis = 1500);
    SiteClient client = createClient(0, options -> options);
    sendEverySecond(List.of(client), 10);
    receivers.forEach(receiver -> receiver.frames.clear());
    sendEverySecond(List.of(client), 60);
    simulator.runFor(5000);
    assertThat(latenciesMillis).hasSize(70);
    assertThat(countFrames().stream().mapToInt(Integer::intValue).sum()).isBetween(60, 62);
  }

  @Test
  void awaitsAdmittedFramesBeforeSwitching() {
    for (FakeReceiver receiver : receivers) {
      receiver.responder =
          frame ->
              receiver.frames.size() % 3 == 0
                  ? FakeReceiver.acknowledgeFrame(frame)
                  : new RetryLater(frame.requestId(), 10, true, "", "overloaded");
    }
    SiteClient client = createClient(0, options -> options);
    for (int index = 0; index < 9; index++) {
      sendFrame(client);
    }
    simulator.runUntil(
        "a switch",
        1_000,
        () -> !receivers.get(1).frames.isEmpty() || !receivers.get(2).frames.isEmpty());
    assertThat(latenciesMillis).hasSize(3);
  }

  @Test
  void acceptsLateAcknowledgementWhenAllReceiversSlowDownAtOnce() {
    SiteClient client = createClient(0, options -> options);
    sendEverySecond(List.of(client), 10);
    latenciesMillis.clear();
    receivers.forEach(receiver -> receiver.answerDelayMillis = 5000);
    sendEverySecond(List.of(client), 30);
    simulator.runFor(6000);
    assertThat(latenciesMillis).hasSize(30);
    assertThat(latenciesMillis.get(0)).isLessThan(5100);
    assertThat(receivers.get(0).frames).hasSize(40);
    assertThat(countFrames().stream().mapToInt(Integer::intValue).sum()).isLessThan(50);
  }

  @Test
  void keepsFramesWhileEveryReceiverIsDown() {
    hosts.forEach(SimulatedHost::killProcess);
    SiteClient client = createClient(0, options -> options);
    sendEverySecond(List.of(client), 60);
    assertThat(latenciesMillis).isEmpty();
    hosts.get(2).restartProcess();
    simulator.runFor(5000);
    assertThat(latenciesMillis).hasSize(60);
    assertThat(receivers.get(2).frames).extracting(DataFrame::firstSequence).isSorted();
  }

  @Test
  void retriesAfterDelayThenSwitchesReceiver() {
    receivers.get(0).responder = frame -> new RetryLater(frame.requestId(), 100, false, "", "full");
    sendEverySecond(List.of(createClient(0, options -> options)), 1);
    assertThat(receivers.get(0).frames).hasSize(2);
    assertThat(latenciesMillis).singleElement().matches(latency -> latency >= 200);
  }

  @Test
  void staysWithDeferringReceiverWhileOthersAreSilent() {
    hosts.subList(1, 3).forEach(SimulatedHost::cutPower);
    FakeReceiver receiver = receivers.get(0);
    receiver.responder =
        frame ->
            receiver.frames.size() % 5 == 0
                ? new RetryLater(frame.requestId(), 100, true, "", "stalled")
                : FakeReceiver.acknowledgeFrame(frame);
    List<SiteClient> clients = List.of(createClient(0, options -> options));
    sendEverySecond(clients, 60);
    latenciesMillis.clear();

    sendEverySecond(clients, 30);

    assertThat(latenciesMillis).hasSize(30).allMatch(latency -> latency < 100);
  }

  @Test
  void returnsToSilentReceiverWhenDeferralsPersist() {
    hosts.subList(1, 3).forEach(SimulatedHost::cutPower);
    receivers.get(0).responder = frame -> new RetryLater(frame.requestId(), 100, true, "", "full");
    sendEverySecond(List.of(createClient(0, options -> options)), 60);
    assertThat(latenciesMillis).isEmpty();

    hosts.get(2).restartProcess();
    simulator.runFor(30_000);

    assertThat(latenciesMillis).hasSize(60);
  }

  @Test
  void adoptsPreferredReceiverAsHome() {
    receivers.get(0).responder =
        frame -> new RetryLater(frame.requestId(), 100, true, "worker-2:7000", "draining");
    sendEverySecond(List.of(createClient(0, options -> options)), 60);
    assertThat(countFrames()).containsExactly(1, 0, 60);
  }

  @Test
  void reportsRefusedFrameAndContinues() {
    receivers.get(0).responder =
        frame ->
            frame.firstSequence() == 0
                ? new Refusal(frame.requestId(), RefusalCode.INVALID_FRAME, "volume=-1")
                : FakeReceiver.acknowledgeFrame(frame);
    sendEverySecond(List.of(createClient(0, options -> options)), 2);
    assertThat(failures).singleElement().asString().contains("volume=-1");
    assertThat(latenciesMillis).hasSize(1);
  }

  @Test
  void sendsNothingToJobWithAnotherSchema() {
    Schema otherSchema = Schema.of(Field.ofDigits("subscriber_id"), Field.ofInteger("seconds"));
    sendEverySecond(List.of(createClient(0, options -> options.withSchema(otherSchema))), 2);
    assertThat(failures).hasSize(2).allMatch(failure -> failure.contains("seconds"));
    assertThat(countFrames()).containsOnly(0);
  }

  @Test
  void appliesBackpressureUntilAcknowledged() {
    receivers.get(0).answerDelayMillis = 200;
    SiteClient client = createClient(0, options -> options.withMaxPendingBytes(1000));
    while (client.hasCapacity()) {
      sendFrame(client);
    }
    assertThatIllegalStateException()
        .isThrownBy(() -> client.sendFrame(new Frame(1, 1, 99, 1, ByteSlice.EMPTY), null));
    simulator.runFor(300);
    assertThat(client.hasCapacity()).isTrue();
    assertThat(client.getPendingFrameCount()).isZero();
  }

  private SiteClient createClient(long affinity, UnaryOperator<ClientOptions> customizer) {
    ClientOptions options = customizer.apply(ClientOptions.forReceivers(endpoints));
    return site.callOnEventLoop(() -> new SiteClient(site.getEnvironment(), options, affinity));
  }

  private void sendEverySecond(List<SiteClient> clients, int seconds) {
    for (int second = 0; second < seconds; second++) {
      clients.forEach(this::sendFrame);
      simulator.runFor(1000);
    }
  }

  private void sendFrame(SiteClient client) {
    long startMillis = simulator.getNowMillis();
    FrameListener listener =
        new FrameListener() {
          @Override
          public void handleAcknowledgement() {
            latenciesMillis.add(simulator.getNowMillis() - startMillis);
          }

          @Override
          public void handleFailure(SendException failure) {
            failures.add(failure.getMessage());
          }
        };
    site.callOnEventLoop(
        () -> {
          client.sendFrame(new Frame(1, 1, nextSequence++, 1, ByteSlice.EMPTY), listener);
          return true;
        });
  }

  private List<Integer> countFrames() {
    return receivers.stream().map(receiver -> receiver.frames.size()).toList();
  }
}
