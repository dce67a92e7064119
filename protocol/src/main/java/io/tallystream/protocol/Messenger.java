package io.tallystream.protocol;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Envelope;
import java.util.function.Consumer;

/**
 * Best-effort messaging between named nodes, on the main event loop. A message may be lost,
 * delayed, reordered or repeated, so every protocol on top retries and is idempotent.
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

  /** Each lane has its own connection to a peer, so bulk transfers do not delay other messages. */
  enum Lane {
    DEFAULT,
    BULK
  }

  /** Receives the messages of one type. */
  interface Handler {
    void handleMessage(String sender, Envelope envelope);
  }

  /** Observes the messages to other nodes. */
  interface SendListener {
    void handleSend(String nodeName, Lane lane, Envelope envelope);
  }

  /**
   * Queues {@code envelope}; drops it if the peer is unreachable or its queue is full, or if it
   * exceeds {@link #MAX_ENVELOPE_BYTES}. A node may send to itself.
   */
  void sendMessage(String nodeName, Lane lane, Envelope envelope);

  default void sendMessage(String nodeName, Envelope.Builder envelope) {
    sendMessage(nodeName, Lane.DEFAULT, envelope.build());
  }

  /**
   * Returns whether a producer of map output for {@code nodeName} may start. What it then sends is
   * not dropped at the queue's bound.
   */
  default boolean hasCapacity(String nodeName) {
    return true;
  }

  /** Sets the only handler of {@code type}. Messages without a handler are dropped. */
  void setHandler(Envelope.BodyCase type, Handler handler);

  /** Adds a listener for the name of a peer whose connection closed or was refused. */
  void addDisconnectListener(Consumer<String> listener);

  /** Sets the only listener for sent messages, which includes those that are then dropped. */
  default void setSendListener(SendListener listener) {}

  /** Adds a node that joined after the start, or changes a node's address. */
  default void addPeer(NodeSpec node) {}

  /** Closes the connections to {@code nodeName} and forgets its address. */
  default void removePeer(String nodeName) {}
}
