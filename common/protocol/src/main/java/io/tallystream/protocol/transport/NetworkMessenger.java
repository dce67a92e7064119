package io.tallystream.protocol.transport;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.LedgerMembers;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Handshake;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.ThrottledWarning;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Messenger} on the environment's network. Connections open on first use and carry both
 * directions, so a reply also reaches a sender that has no address of its own.
 */
public final class NetworkMessenger implements Messenger {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkMessenger.class);

  private record LinkKey(String peerName, boolean background) {
    // The generated methods go through method handles, which only the C2 compiler inlines.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof LinkKey key
          && background == key.background
          && peerName.equals(key.peerName);
    }

    @Override
    public int hashCode() {
      return peerName.hashCode();
    }
  }

  private final NodeEnvironment environment;
  private final String localName;
  private final Handshakes handshakes;
  private final FlowControl flow;
  private final Requests requests;
  private final long maxQueuedBytes;
  private final Map<String, NodeSpec> nodesByName = new HashMap<>();
  private final Map<LinkKey, PeerLink> links = new HashMap<>();

  private final Map<String, PeerLink> secondaryLinksByPeer = new HashMap<>();

  /** The open connections whose handshakes were accepted. */
  private final Set<Session> sessions = new LinkedHashSet<>();

  private final Map<Envelope.BodyCase, Handler> handlers = new EnumMap<>(Envelope.BodyCase.class);
  private final List<Consumer<String>> disconnectListeners = new ArrayList<>();
  private final List<Runnable> creditListeners = new ArrayList<>();
  private final Metric sentMessages;
  private final Metric sentBytes;
  private final Metric remoteBytes;
  private final Metric droppedMessages;
  private final Metric chunkedMessages;
  private final Metric disconnects;
  private final Metric refusedConnections;
  private final ThrottledWarning refusalWarning;
  private final ThrottledWarning sizeWarning;
  private List<WorkerMember> ledgerMembers = List.of();
  private List<String> ledgerNames = List.of();
  private boolean secondary;
  private SendListener sendListener = (nodeName, priority, envelope) -> {};

  private NetworkMessenger(NodeEnvironment environment, ClusterSpec spec, String localName) {
    this.environment = environment;
    this.localName = localName;
    handshakes = new Handshakes(spec, localName, environment.getFeatureLevel());
    environment.getFeatureLevel().addListener(this::closeOutdatedSessions);
    maxQueuedBytes = spec.getSetting(MessengerSettings.MAX_QUEUED_BYTES);
    flow = FlowControl.create(environment.getEventLoop(), maxQueuedBytes, this::announceCredit);
    requests =
        new Requests(
            environment.getEventLoop(), environment.getRandom(), environment.getMetrics(), this);
    refusalWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    sizeWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    spec.nodes().forEach(node -> nodesByName.put(node.name(), node));
    setLedgerMembers(LedgerMembers.listMembers(spec, Membership.getDefaultInstance()));
    sentMessages = getMetric("sent_messages", "Messages queued for other nodes");
    sentBytes = getMetric("sent_bytes", "Bytes queued for other nodes");
    remoteBytes = getMetric("remote_bytes", "Bytes queued for nodes in other failure domains");
    droppedMessages = getMetric("dropped_messages", "Messages for an unknown peer, or too large");
    chunkedMessages = getMetric("chunked_messages", "Messages sent in chunks");
    disconnects = getMetric("disconnects", "Node connections that closed or failed to open");
    refusedConnections =
        getMetric("refused_connections", "Node connections closed for an invalid message");
  }

  /** Listens on the node port of {@code nodeName}. Call on the main event loop. */
  public static NetworkMessenger start(
      NodeEnvironment environment, ClusterSpec spec, String nodeName) {
    NetworkMessenger messenger = new NetworkMessenger(environment, spec, nodeName);
    NodeSpec node = messenger.nodesByName.get(nodeName);
    if (node == null) {
      throw new IllegalArgumentException("nodeName=%s is not in the cluster".formatted(nodeName));
    }
    environment
        .getNetwork()
        .listen(node.getNodeEndpoint(), Audience.NODES, messenger::acceptConnection);
    return messenger;
  }

  /** Creates a messenger with a random name and no listener. Call on the main event loop. */
  public static NetworkMessenger startClient(NodeEnvironment environment, ClusterSpec spec) {
    String name = "client-" + Long.toHexString(environment.getRandom().nextLong());
    return new NetworkMessenger(environment, spec, name);
  }

  /**
   * Creates a messenger for a second thread of {@code nodeName}, which only sends. Its connections
   * neither replace the node's own nor count as disconnects. Call on that thread's event loop.
   */
  static NetworkMessenger startSecondary(
      NodeEnvironment thread, ClusterSpec spec, String nodeName) {
    NetworkMessenger messenger = new NetworkMessenger(thread, spec, nodeName);
    messenger.secondary = true;
    return messenger;
  }

  /** Connects ahead of the first foreground message. */
  void openLink(String nodeName) {
    getLink(new LinkKey(nodeName, false)).connectIfClosed();
  }

  @Override
  public void sendMessage(String nodeName, Priority priority, Envelope envelope) {
    if (nodeName.equals(localName)) {
      environment.getEventLoop().execute(() -> dispatchEnvelope(localName, envelope));
      return;
    }
    LinkKey key = new LinkKey(nodeName, priority.isBackground());
    PeerLink link = nodesByName.containsKey(nodeName) ? getLink(key) : links.get(key);
    if (link == null) {
      // A peer without an address is reachable only on a connection that it has opened.
      link = links.get(new LinkKey(nodeName, !key.background()));
    }
    // The serialized size is negative after an overflow.
    long byteCount = Integer.toUnsignedLong(envelope.getSerializedSize());
    if (link == null) {
      droppedMessages.increment();
    } else if (byteCount > MAX_ENVELOPE_BYTES) {
      droppedMessages.increment();
      sizeWarning.logWarning(
          () ->
              "Cannot send %s to %s: size=%d must be at most %d bytes"
                  .formatted(envelope.getBodyCase(), nodeName, byteCount, MAX_ENVELOPE_BYTES));
    } else {
      closeIfOverfull(nodeName, link);
      sentMessages.increment();
      sentBytes.add(byteCount);
      remoteBytes.add(link.isRemote() ? byteCount : 0);
      chunkedMessages.add(link.sendEnvelope(priority, envelope) ? 1 : 0);
    }
    sendListener.handleSend(nodeName, priority, envelope);
  }

  /**
   * Producers wait for credit unless the peer is silent, so this only protects the heap. Closing
   * the connection, unlike dropping a message, tells both ends of the loss.
   */
  private void closeIfOverfull(String nodeName, PeerLink link) {
    long queuedBytes = link.getWriter().getQueuedBytes();
    if (queuedBytes > maxQueuedBytes
        && queuedBytes > environment.getMaxHeapBytes() / (link.isSilent() ? 8 : 2)) {
      sizeWarning.logWarning(
          () ->
              "%s closes a connection with %s, which has not read %d bytes"
                  .formatted(localName, nodeName, queuedBytes));
      link.closeCurrentConnection();
    }
  }

  @Override
  public boolean hasCredit(String nodeName, Priority priority) {
    PeerLink link = links.get(new LinkKey(nodeName, priority.isBackground()));
    return link == null || link.getWriter().hasCredit(priority);
  }

  @Override
  public LinkState getLinkState(String nodeName, Priority priority) {
    PeerLink link = links.get(new LinkKey(nodeName, priority.isBackground()));
    return link == null ? LinkState.UNUSED : link;
  }

  @Override
  public Requests getRequests() {
    return requests;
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
  public void addCreditListener(Runnable listener) {
    creditListeners.add(listener);
  }

  @Override
  public void setSendListener(SendListener listener) {
    sendListener = listener;
  }

  @Override
  public Optional<NodeSpec> findPeer(String peerName) {
    return Optional.ofNullable(nodesByName.get(peerName));
  }

  @Override
  public void addPeer(NodeSpec node) {
    NodeSpec previous = nodesByName.put(node.name(), node);
    if (previous != null && !previous.getNodeEndpoint().equals(node.getNodeEndpoint())) {
      closeLinks(node.name());
      closeLinks(node.name() + ALIAS_SEPARATOR + node.getNodeEndpoint());
    }
  }

  @Override
  public void removePeer(String nodeName) {
    nodesByName.remove(nodeName);
    closeLinks(nodeName);
  }

  @Override
  public OptionalInt findSupportedLevel(String nodeName) {
    return nodeName.equals(localName)
        ? OptionalInt.of(environment.getFeatureLevel().getSupportedLevel())
        : sessions.stream()
            .filter(session -> Objects.requireNonNull(session.key).peerName().equals(nodeName))
            .mapToInt(session -> session.supportedLevel)
            .min();
  }

  @Override
  public void setLedgerMembers(List<WorkerMember> members) {
    ledgerMembers = members;
    ledgerNames = Messenger.super.listLedgerNames();
  }

  @Override
  public List<WorkerMember> getLedgerMembers() {
    return ledgerMembers;
  }

  @Override
  public List<String> listLedgerNames() {
    return ledgerNames;
  }

  private void closeOutdatedSessions() {
    int level = environment.getFeatureLevel().getActiveLevel();
    for (Session session : List.copyOf(sessions)) {
      if (session.supportedLevel < level) {
        session.refuseConnection("it does not support feature_level=" + level);
      }
    }
  }

  private void closeLinks(String nodeName) {
    for (boolean background : List.of(false, true)) {
      PeerLink link = links.remove(new LinkKey(nodeName, background));
      if (link != null) {
        link.closeConnections();
      }
    }
  }

  private void announceCredit() {
    environment.getEventLoop().execute(() -> List.copyOf(creditListeners).forEach(Runnable::run));
  }

  private PeerLink getLink(LinkKey key) {
    PeerLink link = links.get(key);
    if (link == null) {
      NodeSpec local = nodesByName.get(localName);
      NodeSpec peer = nodesByName.get(key.peerName());
      boolean remote = local == null || peer == null || !local.domain().equals(peer.domain());
      link = new PeerLink(flow, remote, opener -> openConnection(key, opener));
      links.put(key, link);
    }
    return link;
  }

  private @Nullable Endpoint findEndpoint(String nodeName) {
    NodeSpec node = nodesByName.get(nodeName);
    return node == null ? null : node.getNodeEndpoint();
  }

  private @Nullable Connection openConnection(LinkKey key, PeerLink link) {
    Endpoint endpoint = findEndpoint(key.peerName());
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
    if (!requests.handleAnswer(sender, envelope) && handler != null) {
      handler.handleMessage(sender, envelope);
    }
  }

  private Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric("messenger_" + name + "_total", help);
  }

  /** One connection. Each end sends a {@link Handshake}, and then {@link Frames}. */
  private final class Session implements ConnectionHandler {
    private @Nullable Connection connection;

    // Both are null on an accepted connection until its handshake has arrived.
    private @Nullable LinkKey key;
    private @Nullable PeerLink link;

    /** Null until the handshake has been accepted. */
    private @Nullable FrameReader reader;

    /** Null for a peer on loopback that is not in the configuration. */
    private @Nullable Role peerRole;

    private boolean refused;
    private boolean fromSecondary;
    private int supportedLevel;

    /** Whether the peer's file disagrees with this node, so that only membership messages pass. */
    private boolean restricted;

    @Override
    public @Nullable ByteSlice findBuffer(int length) {
      return reader == null || refused ? null : reader.findBuffer(length);
    }

    @Override
    public void handleMessage(ByteSlice message) {
      if (refused) {
        return;
      }
      Envelope envelope;
      try {
        envelope = readMessage(message);
      } catch (MalformedDataException invalid) {
        refuseConnection(String.valueOf(invalid.getMessage()));
        return;
      }
      if (envelope != null
          && (!restricted || envelope.hasMembershipRequest() || envelope.hasMembershipResponse())) {
        dispatchEnvelope(Objects.requireNonNull(key).peerName(), envelope);
      }
    }

    @Override
    public void handleClose() {
      sessions.remove(this);
      if (reader != null) {
        reader.discardAssemblies();
      }
      if (key == null || link == null || !link.removeConnection(getConnection()) || fromSecondary) {
        return;
      }
      String peerName = key.peerName();
      if (!nodesByName.containsKey(peerName)) {
        links.remove(key, link);
      }
      disconnects.increment();
      List.copyOf(disconnectListeners).forEach(listener -> listener.accept(peerName));
    }

    private @Nullable Envelope readMessage(ByteSlice message) {
      if (reader == null) {
        handleHandshake(ByteStrings.parseMessage(Handshake.parser(), Frames.verifyFrame(message)));
        return null;
      }
      Objects.requireNonNull(link).addReceivedBytes(reader.isInChunk() ? message.length() : 0);
      Envelope envelope = reader.readMessage(message);
      if (envelope != null
          && peerRole != null
          && !MessagePolicy.maySend(peerRole, envelope.getBodyCase())) {
        throw new MalformedDataException(
            "a %s must not send %s".formatted(peerRole, envelope.getBodyCase()));
      }
      return envelope;
    }

    private void handleHandshake(Handshake handshake) {
      LinkKey peerKey = new LinkKey(handshake.getSender(), handshake.getBackground());
      if (key == null) {
        // Answering before the checks lets the other end log the mismatch too.
        sendHandshake(peerKey);
      }
      peerRole = handshakes.checkHandshake(handshake, getConnection().getPrincipal());

      Endpoint expected = key == null ? findEndpoint(handshake.getSender()) : null;
      restricted =
          handshakes.isDisagreeing(handshake, expected == null ? null : expected.toString());
      if (peerRole == Role.COORDINATOR && !restricted && nodesByName.containsKey(localName)) {
        environment
            .getFeatureLevel()
            .findRefusal(localName, handshake.getProtocolVersion())
            .ifPresent(environment::haltNode);
      }
      Handshakes.checkVersion(handshake, environment.getFeatureLevel());
      supportedLevel = Handshakes.getSupportedLevel(handshake);
      if (key != null && link != null) {
        Handshakes.checkField("sender", handshake.getSender(), key.peerName());
        link.resetBackoff();
      } else {
        // The alias keeps a second process with a member's name from taking over its link.
        String alias = handshake.getSender() + ALIAS_SEPARATOR + handshake.getNodeAddress();
        key = restricted ? new LinkKey(alias, peerKey.background()) : peerKey;
        fromSecondary = handshake.getSecondary() && nodesByName.containsKey(key.peerName());
        link =
            fromSecondary
                ? secondaryLinksByPeer.computeIfAbsent(
                    key.peerName(), name -> new PeerLink(flow, true, opener -> null))
                : getLink(key);
        link.adoptInbound(getConnection());
      }
      if (!fromSecondary) {
        sessions.add(this);
      }
      PeerLink owner = link;
      reader =
          new FrameReader(
              getConnection(),
              key.background(),
              flow.throttle(),
              byteCount -> owner.addCredit(getConnection(), byteCount));
    }

    private void sendHandshake(LinkKey peerKey) {
      getConnection()
          .sendMessage(
              Frames.encodeHandshake(
                  handshakes.createHandshake(peerKey.peerName(), peerKey.background()).toBuilder()
                      .setSecondary(secondary)
                      .build()));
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
}
