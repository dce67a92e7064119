package io.tallystream.protocol.transport;

import static io.tallystream.protocol.transport.TestLink.createSlice;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.transport.Requests.Deadline;
import io.tallystream.protocol.transport.Requests.Responder;
import io.tallystream.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RequestsTest {
  private final ManualEventLoop eventLoop = new ManualEventLoop();
  private final Node client = new Node("client");
  private final Node server = new Node("server");
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void returnsResponseWithPriorityOfRequestAndLeavesNoTimer() {
    sendRequest(Deadline.SHORT);
    exchangeFor(100);
    server.responders.get(0).sendResponse(createSlice(2, 1).toBuilder());
    exchangeFor(100);

    assertThat(outcomes).containsExactly("response 2");
    assertThat(server.priorities).containsExactly(Priority.CHECKPOINT);
    assertThat(eventLoop.getTimerCount()).isZero();
  }

  @Test
  void doesNotResendRunningRequestAndFailsAtDeadline() {
    sendRequest(Deadline.LONG);
    exchangeFor(14_900);
    assertThat(outcomes).isEmpty();
    exchangeFor(900);

    assertThat(outcomes).containsExactly("failure");
    assertThat(client.sliceCount).isOne();
  }

  @Test
  void doesNotResendToPausedPeer() {
    sendRequest(Deadline.LONG);
    eventLoop.advanceTime(10_000);
    exchangeFor(100);
    server.responders.get(0).sendResponse(createSlice(2, 1).toBuilder());
    exchangeFor(100);

    assertThat(outcomes).containsExactly("response 2");
    assertThat(client.sliceCount).isOne();
  }

  @Test
  void resendsLostRequestOnceForAllDelayedProbes() {
    sendRequest(Deadline.LONG);
    client.outbox.clear();
    eventLoop.advanceTime(5_000);
    exchangeFor(1_000);

    assertThat(client.sliceCount).isEqualTo(2);
    assertThat(server.responders).hasSize(1);
  }

  @Test
  void resendsRequestWhoseResponseWasLost() {
    sendRequest(Deadline.SHORT);
    exchangeFor(100);
    server.responders.get(0).sendResponse(createSlice(2, 1).toBuilder());
    server.outbox.clear();
    exchangeFor(400);
    server.responders.get(1).sendResponse(createSlice(3, 1).toBuilder());
    exchangeFor(100);

    assertThat(outcomes).containsExactly("response 3");
  }

  @Test
  void servesRepeatedRequestOnceWhileItRuns() {
    sendRequest(Deadline.SHORT);
    client.outbox.add(client.outbox.get(0));
    exchangeFor(100);

    assertThat(server.responders).hasSize(1);
  }

  @Test
  void extendsDeadlineOnlyWhileLinkTransfersAndProbesWait() {
    sendRequest(Deadline.SHORT);
    eventLoop.scheduleRepeating(1_500, () -> client.transferredBytes++);
    eventLoop.advanceTime(60_000);
    assertThat(outcomes).isEmpty();

    exchangeFor(3_000);

    assertThat(outcomes).containsExactly("failure");
  }

  @Test
  void failsAtOnceIfResponderFails() {
    sendRequest(Deadline.LONG);
    exchangeFor(50);
    server.responders.get(0).sendFailure();
    exchangeFor(50);

    assertThat(outcomes).containsExactly("failure");
  }

  @Test
  void runsNoCallbackOfCancelledRequest() {
    Requests.Call call = sendRequest(Deadline.SHORT);
    exchangeFor(100);
    call.cancelRequest();
    server.responders.get(0).sendResponse(createSlice(2, 1).toBuilder());
    exchangeFor(5_000);

    assertThat(outcomes).isEmpty();
  }

  private Requests.Call sendRequest(Deadline deadline) {
    return client.requests.sendRequest(
        new Requests.Target("server", Priority.CHECKPOINT, deadline),
        createSlice(1, 1).toBuilder(),
        response -> outcomes.add("response " + response.getShuffleMessage().getBatch()),
        () -> outcomes.add("failure"));
  }

  private void exchangeFor(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      client.deliverTo(server);
      server.deliverTo(client);
      eventLoop.advanceTime(10);
    }
  }

  /** Keeps its messages until the test delivers them, and accepts every request. */
  private final class Node implements Messenger, LinkState {
    final String name;
    Handler probeHandler = (sender, envelope) -> {};
    final Requests requests = new Requests(eventLoop, new Random(1), new Metrics(), this);
    final List<Envelope> outbox = new ArrayList<>();
    final List<Priority> priorities = new ArrayList<>();
    final List<Responder> responders = new ArrayList<>();
    int sliceCount;
    long transferredBytes;

    Node(String name) {
      this.name = name;
    }

    void deliverTo(Node recipient) {
      for (Envelope envelope : outbox) {
        if (envelope.getRequest().getResponse()) {
          recipient.requests.handleAnswer(name, envelope);
        } else if (envelope.hasRequestProbe()) {
          recipient.probeHandler.handleMessage(name, envelope);
        } else {
          recipient.requests.acceptRequest(name, envelope).ifPresent(recipient.responders::add);
        }
      }
      outbox.clear();
    }

    @Override
    public void sendMessage(String nodeName, Priority priority, Envelope envelope) {
      outbox.add(envelope);
      priorities.add(priority);
      sliceCount += envelope.hasShuffleMessage() ? 1 : 0;
    }

    @Override
    public Requests getRequests() {
      return requests;
    }

    @Override
    public LinkState getLinkState(String nodeName, Priority priority) {
      return this;
    }

    @Override
    public long getTransferredBytes() {
      return transferredBytes;
    }

    @Override
    public void setHandler(Envelope.BodyCase type, Handler handler) {
      probeHandler = handler;
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {}
  }
}
