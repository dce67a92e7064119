package io.tallystream.simulation.runtime;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.transport.LinkState;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Loses, delays, reorders and repeats the messages between nodes, as {@link Messenger} permits. A
 * delayed message outlives its sender and reaches whichever process the recipient runs by then.
 */
public final class MessageFaults {
  /** One message between two nodes. */
  public record Message(String sender, String recipient, Envelope envelope) {}

  /** Decides the fate of messages as they arrive. */
  public interface Interceptor {
    /** Returns true to withhold {@code message}; {@link #deliverMessage} can deliver it later. */
    boolean interceptMessage(Message message);
  }

  private final Simulator simulator;
  private final Map<String, FaultyMessenger> messengersByNodeName = new HashMap<>();
  private final List<Interceptor> interceptors = new ArrayList<>();
  private final List<Consumer<Message>> sendListeners = new ArrayList<>();
  private final List<Consumer<Message>> deliveryListeners = new ArrayList<>();
  private double faultProbability;
  private long maxDelayMillis = 1;

  public MessageFaults(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Wraps the messenger of the process that {@code host} is starting; names must be equal. */
  public Messenger wrapMessenger(SimulatedHost host, Messenger delegate) {
    FaultyMessenger messenger = new FaultyMessenger(host.getProcess(), delegate);
    messengersByNodeName.put(host.getName(), messenger);
    return messenger;
  }

  /** Loses, delays or repeats each message with the given probability. */
  public void setRandomFaults(double probability, long newMaxDelayMillis) {
    faultProbability = probability;
    maxDelayMillis = newMaxDelayMillis;
  }

  public void addInterceptor(Interceptor interceptor) {
    interceptors.add(interceptor);
  }

  public void removeInterceptor(Interceptor interceptor) {
    interceptors.remove(interceptor);
  }

  /** Observes every message that a running process sends. */
  public void addSendListener(Consumer<Message> listener) {
    sendListeners.add(listener);
  }

  /** Observes every message just before its handler runs. */
  public void addDeliveryListener(Consumer<Message> listener) {
    deliveryListeners.add(listener);
  }

  /** Hands {@code message} to the recipient's current process, past all interceptors. */
  public void deliverMessage(Message message) {
    FaultyMessenger recipient = messengersByNodeName.get(message.recipient);
    if (recipient != null) {
      recipient.process.getEventLoop().execute(() -> recipient.callHandler(message));
    }
  }

  /** Returns whether {@code message} is delivered now. */
  private boolean applyFaults(Message message) {
    for (int index = 0; index < interceptors.size(); index++) {
      if (interceptors.get(index).interceptMessage(message)) {
        return false;
      }
    }
    if (!simulator.drawChance(faultProbability)) {
      return true;
    }
    if (simulator.drawChance(1 / 3.0)) {
      simulator.countOccurrence("message_loss");
      return false;
    }
    boolean repeated = simulator.getRandom().nextBoolean();
    simulator.countOccurrence(repeated ? "message_repeat" : "message_delay");
    simulator.schedule(simulator.drawLogUniform(1, maxDelayMillis), () -> deliverMessage(message));
    return repeated;
  }

  private final class FaultyMessenger implements Messenger {
    private final SimulatedProcess process;
    private final String nodeName;
    private final Messenger delegate;

    /** Replaces the delegate's, so that requests, probes and responses meet the faults too. */
    private final Requests requests;

    private final Map<Envelope.BodyCase, Handler> handlersByType =
        new EnumMap<>(Envelope.BodyCase.class);

    FaultyMessenger(SimulatedProcess process, Messenger delegate) {
      this.process = process;
      this.nodeName = process.getHost().getName();
      this.delegate = delegate;
      requests =
          new Requests(process.getEventLoop(), process.getRandom(), process.getMetrics(), this);
      for (Envelope.BodyCase type : Envelope.BodyCase.values()) {
        delegate.setHandler(
            type,
            (sender, envelope) -> {
              Message message = new Message(sender, nodeName, envelope);
              if (applyFaults(message)) {
                callHandler(message);
              }
            });
      }
    }

    @Override
    public void sendMessage(String recipient, Priority priority, Envelope envelope) {
      if (process.isRunning()) {
        Message message = new Message(nodeName, recipient, envelope);
        sendListeners.forEach(listener -> listener.accept(message));
        delegate.sendMessage(recipient, priority, envelope);
      }
    }

    @Override
    public void setHandler(Envelope.BodyCase type, Handler handler) {
      handlersByType.put(type, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
      delegate.addDisconnectListener(listener);
    }

    @Override
    public boolean hasCredit(String peerName, Priority priority) {
      return delegate.hasCredit(peerName, priority);
    }

    @Override
    public LinkState getLinkState(String peerName, Priority priority) {
      return delegate.getLinkState(peerName, priority);
    }

    @Override
    public Requests getRequests() {
      return requests;
    }

    @Override
    public void addCreditListener(Runnable listener) {
      delegate.addCreditListener(listener);
    }

    @Override
    public void setSendListener(SendListener listener) {
      delegate.setSendListener(listener);
    }

    @Override
    public Optional<NodeSpec> findPeer(String peerName) {
      return delegate.findPeer(peerName);
    }

    @Override
    public void addPeer(NodeSpec node) {
      delegate.addPeer(node);
    }

    @Override
    public void removePeer(String peerName) {
      delegate.removePeer(peerName);
    }

    @Override
    public void setLedgerMembers(List<WorkerMember> members) {
      delegate.setLedgerMembers(members);
    }

    @Override
    public List<WorkerMember> getLedgerMembers() {
      return delegate.getLedgerMembers();
    }

    @Override
    public List<String> listLedgerNames() {
      return delegate.listLedgerNames();
    }

    @Override
    public OptionalInt findSupportedLevel(String peerName) {
      return delegate.findSupportedLevel(peerName);
    }

    void callHandler(Message message) {
      Handler handler = handlersByType.get(message.envelope.getBodyCase());
      if ((handler != null || message.envelope.hasRequest()) && process.isRunning()) {
        deliveryListeners.forEach(listener -> listener.accept(message));
        if (!requests.handleAnswer(message.sender, message.envelope) && handler != null) {
          handler.handleMessage(message.sender, message.envelope);
        }
      }
    }
  }
}
