package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.SiteLimited;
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
  void waitsForBusyReceiverUntilItsNoticeExpires() {
    SiteClient client = createClient(0, options -> options);
    sendEverySecond(List.of(client), 10);
    receivers.get(0).notice = new SiteMessage.Busy(5_000);
    receivers.get(0).answerDelayMillis = 60_000;
    sendFrame(client);
    simulator.runFor(4_900);
    assertThat(receivers).extracting(receiver -> receiver.helloCount).containsExactly(1, 0, 0);
    simulator.runFor(500);
    assertThat(latenciesMillis).hasSize(11);
  }

  /** The pause of {@code BenchIT.absorbsOverloadWithoutDiscardingWork}. */
  @Test
  void keepsItsReceiverWhenAllPauseBeforeTheFirstFrame() {
    SiteClient client = createClient(0, options -> options);
    simulator.runFor(100);
    hosts.forEach(host -> host.setPaused(true));
    sendEverySecond(List.of(client), 2);
    simulator.runFor(500);
    hosts.forEach(host -> host.setPaused(false));
    simulator.runFor(5000);

    assertThat(latenciesMillis).hasSize(2);
    assertThat(countFrames()).containsExactly(2, 0, 0);
    assertThat(site.getEnvironment().getMetrics().getMetric("client_timeouts_total", "").value())
        .hasValue(0);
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
  void keepsSendingUntilThePreferredReceiverHasWelcomedIt() {
    receivers.get(2).handshakeMillis = 3_500;
    receivers.get(0).responder =
        frame ->
            receivers.get(0).frames.size() == 1
                ? new RetryLater(frame.requestId(), 0, true, "worker-2:7000", "balancing")
                : FakeReceiver.acknowledgeFrame(frame);

    sendEverySecond(List.of(createClient(0, options -> options)), 30);

    assertThat(latenciesMillis).hasSize(30).allMatch(latency -> latency < 100);
    assertThat(countFrames()).containsExactly(5, 0, 26);
  }

  @Test
  void returnsHomeOnlyOnceThatSendsNoBusyNoticeBeforeItsWelcome() {
    hosts.get(0).killProcess();
    SiteClient client = createClient(0, options -> options);
    sendEverySecond(List.of(client), 1);
    receivers.get(0).helloNotice = new SiteMessage.Busy(0);
    hosts.get(0).restartProcess();
    sendEverySecond(List.of(client), 100);
    assertThat(receivers.get(0).frames).isEmpty();
    assertThat(receivers.get(0).helloCount).isBetween(1, 6);

    receivers.get(0).helloNotice = null;
    sendEverySecond(List.of(client), 125);
    assertThat(receivers.get(0).frames).isNotEmpty();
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

  @Test
  void followsWorkersThatReplaceAllConfiguredOnes() {
    receivers.get(0).workers = endpoints.subList(0, 2);
    receivers.get(1).workers = endpoints.subList(1, 3);
    List<SiteClient> clients =
        List.of(createClient(0, options -> ClientOptions.forReceivers(endpoints.subList(0, 1))));
    for (int index = 0; index < 2; index++) {
      sendEverySecond(clients, 1);
      hosts.get(index).killProcess();
    }
    sendEverySecond(clients, 1);
    assertThat(countFrames()).containsExactly(1, 1, 1);
  }

  @Test
  void staysWithLoadBalancerUntilItFailsPersistently() {
    FakeReceiver balancer = receivers.get(0);
    balancer.ownEndpoint = endpoints.get(1);
    balancer.workers = endpoints.subList(1, 3);
    balancer.responder =
        frame ->
            balancer.frames.size() % 3 == 0
                ? new RetryLater(frame.requestId(), 0, true, "worker-2:7000", "less input")
                : FakeReceiver.acknowledgeFrame(frame);
    List<SiteClient> clients =
        List.of(createClient(0, options -> ClientOptions.forReceivers(endpoints.subList(0, 1))));
    sendEverySecond(clients, 30);
    assertThat(latenciesMillis).hasSize(30);
    assertThat(countFrames().subList(1, 3)).containsOnly(0);

    hosts.get(0).killProcess();
    sendEverySecond(clients, 5);
    assertThat(latenciesMillis).hasSize(35);
  }

  @Test
  void sendsNothingToAnotherClusterAndWaitsForItsOwn() {
    receivers.forEach(receiver -> receiver.clusterId = "staging");
    SiteClient client = createClient(0, options -> options.withClusterId("billing"));
    sendEverySecond(List.of(client), 5);
    assertThat(countFrames()).containsExactly(0, 0, 0);
    assertThat(client.getLastProblem()).contains("cluster_id=staging, expected billing");

    receivers.get(1).clusterId = "billing";
    simulator.runFor(60_000);
    sendEverySecond(List.of(client), 1);
    assertThat(countFrames()).containsExactly(0, 6, 0);
    assertThat(failures).isEmpty();
  }

  @Test
  void sendsNothingToAnotherClusterAtALearnedAddress() {
    receivers.forEach(receiver -> receiver.workers = endpoints);
    SiteClient client =
        createClient(0, options -> ClientOptions.forReceivers(endpoints.subList(0, 1)));
    sendEverySecond(List.of(client), 1);

    hosts.get(0).cutPower();
    receivers.forEach(receiver -> receiver.clusterId = "staging");
    sendEverySecond(List.of(client), 30);
    assertThat(countFrames()).containsExactly(1, 0, 0);

    receivers.get(1).clusterId = "billing";
    simulator.runFor(120_000);
    assertThat(countFrames()).containsExactly(1, 30, 0);
  }

  @Test
  void sendsNothingUntilAWorkerSpeaksVersion3() {
    receivers.forEach(receiver -> receiver.maxVersion = 2);
    receivers.get(0).maxVersion = 1;
    SiteClient client = createClient(0, options -> options);
    sendEverySecond(List.of(client), 5);
    assertThat(countFrames()).containsExactly(0, 0, 0);
    assertThat(client.getLastProblem()).contains("does not speak site protocol version=3");

    receivers.get(1).maxVersion = 3;
    simulator.runFor(60_000);
    assertThat(countFrames()).containsExactly(0, 5, 0);
    assertThat(failures).isEmpty();
  }

  @Test
  void encodesFramesWithLengthClasses() {
    Columns records = new Columns(FakeReceiver.SCHEMA, 0);
    for (int index = records.addRows(500); index < 500; index++) {
      records.setLong(0, index, 10_000 + index);
      records.setLong(1, index, index == 7 ? 1_000 : index % 4);
    }
    Frame frame = Frame.encodeFrames(1, 1, 0, records).get(0);

    assertThat(frame.body().length())
        .isLessThan(PackedRows.encodeRows(records).bytes().length() * 4 / 5);
  }

  @Test
  void servesOtherSitesWhileOneIsLimited() {
    FakeReceiver receiver = receivers.get(0);
    long[] nextTokenMillis = {0};
    receiver.responder =
        frame -> {
          if (frame.siteId() == 7) {
            if (simulator.getNowMillis() < nextTokenMillis[0]) {
              return new SiteLimited(frame.requestId(), 36, "site_id=7");
            }
            nextTokenMillis[0] = simulator.getNowMillis() + 36;
          }
          return FakeReceiver.acknowledgeFrame(frame);
        };
    SiteClient client = createClient(0, options -> options);
    for (int index = 0; index < 1000; index++) {
      sendFrame(client, 7);
    }
    simulator.runFor(1000);
    sendFrame(client, 8);
    simulator.runFor(30);
    assertThat(receiver.frames).filteredOn(frame -> frame.siteId() == 8).hasSize(1);
    assertThat(client.getStatus().limitedBytesBySite()).containsOnlyKeys(7L);
    assertThat(client.getStatus().oldestPendingAgeMillis()).isEqualTo(1030);

    simulator.runFor(60_000);
    assertThat(latenciesMillis).hasSize(1001);
    assertThat(receiver.frames).hasSizeLessThan(5000);
    assertThat(client.getStatus())
        .returns(0L, ClientStatus::pendingBytes)
        .returns(1001L, ClientStatus::acknowledgedRecordCount);
  }

  @Test
  void countsTheRetryOfALimitedFrameAsLimitedUntilItIsAcknowledged() {
    FakeReceiver receiver = receivers.get(0);
    receiver.answerDelayMillis = 50;
    receiver.responder = frame -> new SiteLimited(frame.requestId(), 10, "site_id=7");
    SiteClient client = createClient(0, options -> options);
    sendFrame(client, 7);
    simulator.runFor(200);
    for (int stepIndex = 0; stepIndex < 20; stepIndex++) {
      simulator.runFor(10);
      ClientStatus status = client.getStatus();
      assertThat(status.limitedBytesBySite()).hasSize(1).containsEntry(7L, status.pendingBytes());
    }
    receiver.responder = FakeReceiver::acknowledgeFrame;
    simulator.runFor(200);
    assertThat(client.getStatus().limitedBytesBySite()).isEmpty();
  }

  @Test
  void boundsTheRetryRateOfManyLimitedSites() {
    FakeReceiver receiver = receivers.get(0);
    receiver.responder = frame -> new SiteLimited(frame.requestId(), 500, "the table is full");
    SiteClient client = createClient(0, options -> options);
    for (int siteId = 1; siteId <= 10_000; siteId++) {
      sendFrame(client, siteId);
    }
    simulator.runFor(5000);
    receiver.frames.clear();
    simulator.runFor(10_000);
    assertThat(receiver.frames.size()).isBetween(10_000, 60_000);

    receiver.responder = FakeReceiver::acknowledgeFrame;
    simulator.runFor(3000);
    assertThat(latenciesMillis).hasSize(10_000);
  }

  @Test
  void resendsALimitedSitesOldestFrameFirst() {
    long[] nextTokenMillis = {0};
    List<Long> acknowledgedRequestIds = new ArrayList<>();
    receivers.get(0).responder =
        frame -> {
          if (simulator.getNowMillis() < nextTokenMillis[0]) {
            return new SiteLimited(frame.requestId(), 200, "site_id=7");
          }
          nextTokenMillis[0] = simulator.getNowMillis() + 200;
          acknowledgedRequestIds.add(frame.requestId());
          return FakeReceiver.acknowledgeFrame(frame);
        };
    SiteClient client = createClient(0, options -> options);
    for (int index = 0; index < 20; index++) {
      sendFrame(client, 7);
    }
    simulator.runFor(10_000);
    assertThat(acknowledgedRequestIds).hasSize(20).isSorted();
  }

  @Test
  void needsAtMostTwoHandshakesPerSiteWhenAllReconnectAtOnce() {
    List<SiteClient> clients = new ArrayList<>();
    for (int affinity = 0; affinity < 40_000; affinity++) {
      clients.add(createClient(affinity, options -> options));
    }
    sendEverySecond(clients, 7);
    hosts.forEach(SimulatedHost::killProcess);
    for (FakeReceiver receiver : receivers) {
      receiver.helloCount = 0;
      receiver.handshakeMillis = 1;
    }
    hosts.forEach(SimulatedHost::restartProcess);
    latenciesMillis.clear();
    clients.forEach(this::sendFrame);
    simulator.runUntil("all are acknowledged", 600_000, () -> latenciesMillis.size() == 40_000);
    // The count includes the returns to the home receivers.
    simulator.runFor(120_000);

    assertThat(receivers.stream().mapToInt(receiver -> receiver.helloCount).sum())
        .isLessThanOrEqualTo(2 * 40_000);
    assertThat(latenciesMillis).allMatch(latency -> latency < 30_000);
  }

  /** The others stall too, until they have replaced the lost receiver as a holder of copies. */
  @Test
  void leavesLostReceiverWhileOthersStall() {
    List<SiteClient> clients = new ArrayList<>();
    for (int affinity = 0; affinity < 300; affinity++) {
      clients.add(createClient(affinity, options -> options));
    }
    sendEverySecond(clients, 10);
    latenciesMillis.clear();
    hosts.get(0).cutPower();
    long stallEndMillis = simulator.getNowMillis() + 1500;
    for (FakeReceiver receiver : receivers) {
      receiver.responder =
          frame -> {
            boolean stalled = simulator.getNowMillis() < stallEndMillis;
            receiver.answerDelayMillis = stalled ? 500 : 0;
            return stalled
                ? new RetryLater(frame.requestId(), 250, true, "", "replication timed out")
                : FakeReceiver.acknowledgeFrame(frame);
          };
    }
    sendEverySecond(clients, 20);

    assertThat(latenciesMillis).hasSize(6000).allMatch(latency -> latency < 2500);
  }

  @Test
  void leavesLostReceiverQuicklyDespiteLongPipeline() {
    receivers.forEach(receiver -> receiver.answerDelayMillis = 2000);
    SiteClient client = createClient(0, options -> options);
    for (int index = 0; index < 600; index++) {
      sendFrame(client);
      simulator.runFor(50);
    }
    hosts.get(0).cutPower();
    long lossMillis = simulator.getNowMillis();
    simulator.runUntil(
        "a resend",
        30_000,
        () -> !receivers.get(1).frames.isEmpty() || !receivers.get(2).frames.isEmpty());

    assertThat(simulator.getNowMillis() - lossMillis).isLessThan(500);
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
    sendFrame(client, 1);
  }

  private void sendFrame(SiteClient client, long siteId) {
    sendFrame(client, new Frame(siteId, 1, nextSequence++, 1, ByteSlice.EMPTY));
  }

  private void sendFrame(SiteClient client, Frame frame) {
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
          client.sendFrame(frame, listener);
          return true;
        });
  }

  private List<Integer> countFrames() {
    return receivers.stream().map(receiver -> receiver.frames.size()).toList();
  }
}
