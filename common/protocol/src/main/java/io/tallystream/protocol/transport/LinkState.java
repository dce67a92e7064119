package io.tallystream.protocol.transport;

/** The foreground or background link to one peer. The defaults describe one that was never used. */
public interface LinkState {
  LinkState UNUSED = new LinkState() {};

  /** Returns whether messages wait for a peer that has stopped reading, as a paused one does. */
  default boolean isSilent() {
    return false;
  }

  /** Returns whether the peer's host is known to have every message. */
  default boolean isDelivered() {
    return false;
  }

  /**
   * Returns a running total of the received chunks and of the sent bytes that the peer has read.
   */
  default long getTransferredBytes() {
    return 0;
  }

  /** Returns a number that changes when the connection is lost or replaced. */
  default int getConnectionNumber() {
    return 0;
  }
}
