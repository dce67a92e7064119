package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.transport.LinkState;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.EventLoop;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A mapper, a source relay and a destination relay, whose link to a reducer is full. */
class ShuffleCreditsTest {
  private final Simulator simulator = new Simulator(1);
  private final Map<String, Node> nodesByName = new HashMap<>();
  private EventLoop eventLoop;
  private Node mapper;
  private Node source;
  private Node destination;

  @BeforeEach
  void fillLinkToReducer() {
    SimulatedHost host = simulator.createHost("host");
    host.startProcess(environment -> {});
    simulator.runFor(100);
    eventLoop = host.getEnvironment().getEventLoop();
    mapper = new Node("mapper");
    source = new Node("source");
    destination = new Node("destination");
    destination.fullLinks.add("reducer");
    relaySlice();
    assertThat(mapper.credits.canMapFor("source")).isTrue();
    relaySlice();
  }

  @Test
  void stopsMapperUntilReducerHasCredit() {
    simulator.runFor(30_000);
    assertThat(mapper.credits.canMapFor("source")).isFalse();
    assertThat(mapper.credits.canMapFor("destination")).isTrue();
    int noticeCount = mapper.noticeCount;

    destination.fullLinks.clear();
    destination.creditListener.run();
    simulator.runFor(10);

    assertThat(mapper.credits.canMapFor("source")).isTrue();
    assertThat(mapper.noticeCount).isGreaterThan(noticeCount);
  }

  @Test
  void ignoresSilentReducer() {
    destination.silentLinks.add("reducer");
    destination.creditListener.run();
    simulator.runFor(10);

    assertThat(mapper.credits.canMapFor("source")).isTrue();
  }

  @Test
  void ignoresDegradedRelay() {
    source.credits.setDegradedWorkers(List.of("destination"));
    simulator.runFor(10);

    assertThat(mapper.credits.canMapFor("source")).isTrue();
  }

  @Test
  void revokesWithholdingOfRelayThatStopsSending() {
    destination.connected = false;
    simulator.runFor(600);
    assertThat(mapper.credits.canMapFor("source")).isFalse();

    simulator.runFor(900);

    assertThat(mapper.credits.canMapFor("source")).isTrue();
  }

  private void relaySlice() {
    source.credits.recordForward(true, "destination");
    source.credits.checkSender(true, "mapper");
    destination.credits.recordForward(false, "reducer");
    destination.credits.checkSender(false, "source");
    simulator.runFor(10);
  }

  private final class Node implements Messenger {
    final String name;
    final Set<String> fullLinks = new HashSet<>();
    final Set<String> silentLinks = new HashSet<>();
    final ShuffleCredits credits;
    Handler creditHandler = (sender, envelope) -> {};
    Runnable creditListener = () -> {};
    boolean connected = true;
    int noticeCount;

    Node(String name) {
      this.name = name;
      credits = new ShuffleCredits(eventLoop, this, () -> noticeCount++);
      nodesByName.put(name, this);
    }

    @Override
    public void sendMessage(String nodeName, Priority priority, Envelope envelope) {
      if (connected) {
        eventLoop.execute(
            () -> nodesByName.get(nodeName).creditHandler.handleMessage(name, envelope));
      }
    }

    @Override
    public boolean hasCredit(String nodeName, Priority priority) {
      return !fullLinks.contains(nodeName);
    }

    @Override
    public LinkState getLinkState(String nodeName, Priority priority) {
      return new LinkState() {
        @Override
        public boolean isSilent() {
          return silentLinks.contains(nodeName);
        }
      };
    }

    @Override
    public Requests getRequests() {
      throw new UnsupportedOperationException("the shuffle uses no requests");
    }

    @Override
    public void addCreditListener(Runnable listener) {
      creditListener = listener;
    }

    @Override
    public void setHandler(Envelope.BodyCase type, Handler handler) {
      creditHandler = handler;
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {}
  }
}
