package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.config.ClusterDefinition;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fragment;
import io.tallystream.protocol.proto.Handshake;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.ThrottledWarning;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Messenger} on the environment's network. Connections open on first use and carry both
 * directions, so a reply also reaches a sender that has no address of its own.
 */
public final class NetworkMessenger implements Messenger {
  static final int PROTOCOL_VERSION = 2;

  private static final Logger LOG = LoggerFactory.getLogger(NetworkMessenger.class);

  /**
   * Producers stop well below the bound, which leaves room for running tasks and other messages.
   */
  private static final int PRODUCER_QUEUE_DIVISOR = 4;

  private static final int BATCH_DATA_QUEUE_FACTOR = 8;

  private record LinkKey(String peerName, Lane lane) {
    // The generated methods go through method handles, which only the C2 compiler inlines.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof LinkKey key && lane == key.lane && peerName.equals(key.peerName);
    }

    @Override
    public int hashCode() {
      return peerName.hashCode();
    }
  }

  private final NodeEnvironment environment;
  private final ClusterSpec spec;
  private final String localName;
  private final ByteString definitionHash;
  private final long maxQueuedBytes;
  private final int maxFragmentBytes;
  private final Map<String, Endpoint> endpointsByName = new HashMap<>();
  private final Map<LinkKey, PeerLink> links = new HashMap<>();
  private final Map<Envelope.BodyCase, Handler> handlers = new EnumMap<>(Envelope.BodyCase.class);
  private final List<Consumer<String>> disconnectListeners = new ArrayList<>();
  private final Metric sentMessages;
  private final Metric sentBytes;
  private final Metric droppedMessages;
  private final Metric fragmentedMessages;
  private final Metric disconnects;
  private final Metric refusedConnections;
  private final ThrottledWarning refusalWarning;
  private final ThrottledWarning sizeWarning;
  private SendListener sendListener = (nodeName, lane, envelope) -> {};

  private NetworkMessenger(NodeEnvironment environment, ClusterSpec spec, String localName) {
    this.environment = environment;
    this.spec = spec;
    this.localName = localName;
    definitionHash = ClusterDefinition.fromSpec(spec).computeHash();
    refusalWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    maxQueuedBytes = spec.getSetting(MessengerSettings.MAX_QUEUED_BYTES);
    maxFragmentBytes = (int) Math.min(maxQueuedBytes, Audience.NODES.getMaxMessageBytes() / 2);
    sizeWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    spec.nodes().forEach(node -> endpointsByName.put(node.name(), node.getNodeEndpoint()));
    sentMessages = getMetric("sent_messages", "Messages queued for other nodes");
    sentBytes = getMetric("sent_bytes", "Bytes queued for other nodes");
    droppedMessages =
        getMetric("dropped_messages", "Messages for a full queue or unknown peer, or too large");
    fragmentedMessages = getMetric("fragmented_messages", "Messages sent in several fragments");
    disconnects = getMetric("disconnects", "Node connections that closed or failed to open");
    refusedConnections =
        getMetric("refused_connections", "Node connections closed for an invalid message");
  }

  /** Listens on the node port of {@code nodeName}. Call on the main event loop. */
  public static NetworkMessenger start(
      NodeEnvironment environment, ClusterSpec spec, String nodeName) {
    NetworkMessenger messenger = new NetworkMessenger(environment, spec, nodeName);
    Endpoint endpoint = messenger.endpointsByName.get(nodeName);
    if (endpoint == null) {
      throw new IllegalArgumentException("nodeName=%s is not in the cluster".formatted(nodeName));
    }
    environment.getNetwork().listen(endpoint, Audience.NODES, messenger::acceptConnection);
    return messenger;
  }

  /** Creates a messenger with a random name and no listener. Call on the main event loop. */
  public static NetworkMessenger startClient(NodeEnvironment environment, ClusterSpec spec) {
    String name = "client-" + Long.toHexString(environment.getRandom().nextLong());
    return new NetworkMessenger(environment, spec, name);
  }

  @Override
  public void sendMessage(String nodeName, Lane lane, Envelope envelope) {
    if (nodeName.equals(localName)) {
      environment.getEventLoop().execute(() -> dispatchEnvelope(localName, envelope));
      return;
    }
    sendListener.handleSend(nodeName, lane, envelope);
    LinkKey key = new LinkKey(nodeName, lane);
    PeerLink link = endpointsByName.containsKey(nodeName) ? getLink(key) : links.get(key);
    if (link == null) {
      // A peer without an address is reachable only on a lane that it has opened.
      link = links.get(new LinkKey(nodeName, lane == Lane.BULK ? Lane.DEFAULT : Lane.BULK));
    }
    if (link == null || link.getQueuedBytes() > getQueueBound(envelope)) {
      droppedMessages.increment();
      return;
    }
    // The serialized size is negative after an overflow.
    long byteCount = Integer.toUnsignedLong(envelope.getSerializedSize());
    if (byteCount > MAX_ENVELOPE_BYTES) {
      droppedMessages.increment();
      sizeWarning.logWarning(
          () ->
              "Cannot send %s to %s: size=%d must be at most %d bytes"
                  .formatted(envelope.getBodyCase(), nodeName, byteCount, MAX_ENVELOPE_BYTES));
      return;
    }
    sentMessages.increment();
    if (byteCount > maxFragmentBytes) {
      queueFragments(link, envelope.toByteString());
    } else {
      queueEnvelope(link, envelope);
    }
  }

  @Override
  public boolean hasCapacity(String nodeName) {
    PeerLink link = links.get(new LinkKey(nodeName, Lane.DEFAULT));
    return link == null || link.getQueuedBytes() <= maxQueuedBytes / PRODUCER_QUEUE_DIVISOR;
  }

  /** The producers of a batch's data limit themselves, so their bound only protects the heap. */
  private long getQueueBound(Envelope envelope) {
    return switch (envelope.getBodyCase()) {
      case BATCH_LAUNCH, SLICE, RELAY_SLICE, COMMIT_REQUEST ->
          BATCH_DATA_QUEUE_FACTOR * maxQueuedBytes;
      default -> maxQueuedBytes;
    };
  }

  /** Ignores the queue bound, which would otherwise drop the same fragments at every retry. */
  private void queueFragments(PeerLink link, ByteString encoded) {
    fragmentedMessages.increment();
    for (int start = 0; start < encoded.size(); start += maxFragmentBytes) {
      int end = Math.min(encoded.size(), start + maxFragmentBytes);
      Fragment.Builder fragment =
          Fragment.newBuilder()
              .setData(encoded.substring(start, end))
              .setLast(end == encoded.size());
      queueEnvelope(link, Envelope.newBuilder().setFragment(fragment).build());
    }
  }

  private void queueEnvelope(PeerLink link, Envelope envelope) {
    ByteSlice message = MessengerCodec.encodeMessage(envelope);
    sentBytes.add(message.length());
    link.sendMessage(message);
  }

  @Override
  public void setHandler(Envelope.BodyCase type, Handler handler) {
    handlers.put(type, handler);
  }

  @Override
  public void addDisconnectListener(Consumer<String> listener) {
    disconnectListeners.add(listener);
  }

  @Override
  public void setSendListener(SendListener listener) {
    sendListener = listener;
  }

  @Override
  public void addPeer(NodeSpec node) {
    Endpoint previous = endpointsByName.put(node.name(), node.getNodeEndpoint());
    if (previous != null && !previous.equals(node.getNodeEndpoint())) {
      closeLinks(node.name());
      closeLinks(node.name() + ALIAS_SEPARATOR + node.getNodeEndpoint());
    }
  }

  @Override
  public void removePeer(String nodeName) {
    endpointsByName.remove(nodeName);
    closeLinks(nodeName);
  }

  private void closeLinks(String nodeName) {
    for (Lane lane : Lane.values()) {
      PeerLink link = links.remove(new LinkKey(nodeName, lane));
      if (link != null) {
        link.closeConnections();
      }
    }
  }

  private PeerLink getLink(LinkKey key) {
    return links.computeIfAbsent(
        key,
        absentKey ->
            new PeerLink(
                environment.getEventLoop(),
                spec.getSetting(MessengerSettings.MAX_RECONNECT_DELAY_MILLIS),
                link -> openConnection(key, link)));
  }

  private @Nullable Connection openConnection(LinkKey key, PeerLink link) {
    Endpoint endpoint = endpointsByName.get(key.peerName());
    if (endpoint == null) {
      return null;
    }
    Session session = new Session();
    session.key = key;
    session.link = link;
    session.connection = environment.getNetwork().connect(endpoint, Audience.NODES, session);
    session.sendHandshake(key);
    return session.connection;
  }

  private ConnectionHandler acceptConnection(Connection connection) {
    Session session = new Session();
    session.connection = connection;
    return session;
  }

  private void dispatchEnvelope(String sender, Envelope envelope) {
    Handler handler = handlers.get(envelope.getBodyCase());
    if (handler != null) {
      handler.handleMessage(sender, envelope);
    }
  }

  private Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric("messenger_" + name + "_total", help);
  }

  /** One connection. Each end sends a {@link Handshake}, and then only envelopes. */
  private final class Session implements ConnectionHandler {
    private final FragmentAssembler fragments = new FragmentAssembler();
    private @Nullable Connection connection;

    // Both are null on an accepted connection until its handshake has arrived.
    private @Nullable LinkKey key;
    private @Nullable PeerLink link;

    /** Null for a peer on loopback that is not in the configuration. */
    private @Nullable Role peerRole;

    private boolean established;
    private boolean refused;

    /** Whether the peer's file disagrees with this node, so that only membership messages pass. */
    private boolean restricted;

    @Override
    public void handleMessage(ByteSlice message) {
      if (refused) {
        return;
      }
      Envelope envelope;
      try {
        if (!established) {
          handleHandshake(MessengerCodec.decodeMessage(Handshake.parser(), message));
          return;
        }
        envelope = MessengerCodec.decodeMessage(Envelope.parser(), message);
        if (envelope.hasFragment()) {
          envelope = fragments.addFragment(envelope.getFragment());
          if (envelope == null) {
            return;
          }
        }
        if (peerRole != null && !MessagePolicy.maySend(peerRole, envelope.getBodyCase())) {
          throw new MalformedDataException(
              "a %s must not send %s".formatted(peerRole, envelope.getBodyCase()));
        }
      } catch (MalformedDataException invalid) {
        refuseConnection(String.valueOf(invalid.getMessage()));
        return;
      }
      if (!restricted || envelope.hasMembershipRequest() || envelope.hasMembershipResponse()) {
        dispatchEnvelope(Objects.requireNonNull(key).peerName(), envelope);
      }
    }

    @Override
    public void handleClose() {
      if (key == null || link == null || !link.removeConnection(getConnection())) {
        return;
      }
      String peerName = key.peerName();
      if (!endpointsByName.containsKey(peerName)) {
        links.remove(key, link);
      }
      disconnects.increment();
      List.copyOf(disconnectListeners).forEach(listener -> listener.accept(peerName));
    }

    private void handleHandshake(Handshake handshake) {
      LinkKey peerKey =
          new LinkKey(handshake.getSender(), handshake.getBulk() ? Lane.BULK : Lane.DEFAULT);
      if (key == null) {
        // Answering before the checks lets the other end log the mismatch too.
        sendHandshake(peerKey);
      }
      checkField("protocol_version", handshake.getProtocolVersion(), PROTOCOL_VERSION);
      checkField("cluster_id", handshake.getClusterId(), spec.clusterId());
      checkField("recipient", handshake.getRecipient(), localName);
      peerRole = authenticateSender(handshake.getSender());
      restricted = isDisagreeing(handshake);
      if (key != null && link != null) {
        checkField("sender", handshake.getSender(), key.peerName());
        link.resetBackoff();
      } else {
        // The alias keeps a second process with a member's name from taking over its link.
        String alias = handshake.getSender() + ALIAS_SEPARATOR + handshake.getNodeAddress();
        key = restricted ? new LinkKey(alias, peerKey.lane()) : peerKey;
        link = getLink(key);
        link.adoptInbound(getConnection());
      }
      established = true;
    }

    /** Returns whether the peer has another definition, or connects from an address not its own. */
    private boolean isDisagreeing(Handshake handshake) {
      if (handshake.getNodeAddress().isEmpty() || spec.findNode(localName).isEmpty()) {
        return false;
      }
      Endpoint known = endpointsByName.get(handshake.getSender());
      return !handshake.getDefinitionHash().equals(definitionHash)
          || (key == null
              && peerRole != Role.COORDINATOR
              && known != null
              && !known.toString().equals(handshake.getNodeAddress()));
    }

    private @Nullable Role authenticateSender(String sender) {
      Principal principal = getConnection().getPrincipal();
      Role configuredRole = spec.findNode(sender).map(NodeSpec::role).orElse(null);
      if (principal.kind() == Principal.Kind.LOCAL) {
        return configuredRole;
      }
      checkField("sender", sender, principal.name());
      if (!principal.kind().isNode()) {
        throw new MalformedDataException("kind=%s is not a node's".formatted(principal.kind()));
      }
      Role certifiedRole = Role.valueOf(principal.kind().name());
      checkField("role", certifiedRole, Objects.requireNonNullElse(configuredRole, certifiedRole));
      return certifiedRole;
    }

    private void sendHandshake(LinkKey peerKey) {
      Handshake.Builder handshake =
          Handshake.newBuilder()
              .setProtocolVersion(PROTOCOL_VERSION)
              .setClusterId(spec.clusterId())
              .setSender(localName)
              .setRecipient(peerKey.peerName())
              .setBulk(peerKey.lane() == Lane.BULK);
      spec.findNode(localName)
          .ifPresent(
              node ->
                  handshake
                      .setDefinitionHash(definitionHash)
                      .setNodeAddress(node.getNodeEndpoint().toString()));
      getConnection().sendMessage(MessengerCodec.encodeMessage(handshake.build()));
    }

    private void refuseConnection(String reason) {
      refused = true;
      refusedConnections.increment();
      String peerName = key == null ? "an unidentified peer" : key.peerName();
      refusalWarning.logWarning(
          () -> "%s closes a connection with %s: %s".formatted(localName, peerName, reason));
      getConnection().close();
    }

    private Connection getConnection() {
      return Objects.requireNonNull(connection);
    }
  }

  private static void checkField(String name, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new MalformedDataException(
          "handshake has %s=%.100s, expected %s".formatted(name, actual, expected));
    }
  }
}
