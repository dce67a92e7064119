package io.tallystream.protocol.transport;

import io.tallystream.protocol.config.LedgerMembers;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.WorkerMember;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Messaging between named nodes, on the main event loop. A live connection drops nothing, so a
 * producer of large messages waits for {@link #hasCredit}. When connections fail, a message may be
 * lost, delayed, reordered or repeated: a protocol either repeats its state or uses {@link
 * Requests}, and is idempotent.
 */
public interface Messenger {
  /** The largest serialized envelope, which must fit in one array. */
  int MAX_ENVELOPE_BYTES = 2_000_000_000;

  /**
   * Separates the name from the address in the alias of a sender whose configuration file disagrees
   * with this node. Only membership messages arrive from an alias, and it can be answered.
   */
  String ALIAS_SEPARATOR = "@";

  /** Returns the name that {@code sender}, a name or an alias, has authenticated. */
  static String getNodeName(String sender) {
    return sender.split(ALIAS_SEPARATOR, 2)[0];
  }

  /** Receives the messages of one type. */
  interface Handler {
    void handleMessage(String sender, Envelope envelope);
  }

  /** Observes the messages to other nodes, after they were queued. */
  interface SendListener {
    void handleSend(String nodeName, Priority priority, Envelope envelope);
  }

  /**
   * Queues {@code envelope}, which is lost only with its connection, or if the peer is unknown, or
   * if it exceeds {@link #MAX_ENVELOPE_BYTES}. A node may send to itself. Large {@code bytes}
   * fields are not copied, so their arrays must not change.
   */
  void sendMessage(String nodeName, Priority priority, Envelope envelope);

  /** Sends {@code builder} with the default priority of its type. */
  default void sendMessage(String nodeName, Envelope.Builder builder) {
    Envelope envelope = builder.build();
    sendMessage(nodeName, Priority.getDefault(envelope), envelope);
  }

  /**
   * Returns whether a producer of messages with {@code priority} for {@code nodeName} may start.
   */
  default boolean hasCredit(String nodeName, Priority priority) {
    return true;
  }

  /** Returns the link that carries {@code priority} to and from {@code nodeName}. */
  default LinkState getLinkState(String nodeName, Priority priority) {
    return LinkState.UNUSED;
  }

  /** Returns the node's requests, whose responses no handler receives unless they come late. */
  Requests getRequests();

  /** Adds a listener that runs when a peer that had no credit has some, or has become silent. */
  default void addCreditListener(Runnable listener) {}

  /** Sets the only handler of {@code type}. Messages without a handler are dropped. */
  void setHandler(Envelope.BodyCase type, Handler handler);

  /** Adds a listener for the name of a peer whose connection closed or was refused. */
  void addDisconnectListener(Consumer<String> listener);

  /** Sets the only listener for sent messages, which includes those that are then dropped. */
  default void setSendListener(SendListener listener) {}

  /** Adds a node that joined after the start, or changes a node's address. */
  default void addPeer(NodeSpec node) {}

  /** Returns {@code nodeName} with its current address. */
  default Optional<NodeSpec> findPeer(String nodeName) {
    return Optional.empty();
  }

  /** Closes the connections to {@code nodeName} and forgets its address. */
  default void removePeer(String nodeName) {}

  /** Returns the highest feature level that {@code nodeName} supports, if it is connected. */
  default OptionalInt findSupportedLevel(String nodeName) {
    return OptionalInt.empty();
  }

  /** Sets the ledger nodes of the latest known membership, including removed ones. */
  default void setLedgerMembers(List<WorkerMember> members) {}

  /** Returns the value of {@link #setLedgerMembers}, and before that the configured nodes. */
  default List<WorkerMember> getLedgerMembers() {
    return List.of();
  }

  /** Returns the current ledger nodes, which change while the node runs. */
  default List<NodeSpec> listLedgerNodes() {
    return LedgerMembers.listNodes(getLedgerMembers());
  }

  default List<String> listLedgerNames() {
    return listLedgerNodes().stream().map(NodeSpec::name).toList();
  }
}
