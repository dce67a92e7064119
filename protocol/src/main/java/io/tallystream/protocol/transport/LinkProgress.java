package io.tallystream.protocol.transport;

/**
 * Running totals of one link, whose changes tell a slow peer from a silent one.
 *
 * @param receivedMessageCount the network messages from the peer
 * @param transferredBytes the bytes of received chunks, and the sent bytes that the peer has read
 */
public record LinkProgress(long receivedMessageCount, long transferredBytes) {
  public static final LinkProgress NONE = new LinkProgress(0, 0);
}
