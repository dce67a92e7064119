package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.transport.LinkState;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Drops the repetition of a large message that is still in transit. MicroRaft resends on a timer,
 * so copies would fill a slow link.
 */
final class RepeatFilter {
  /** {@code chunkIndex} is -1 for the entries after {@code position}. */
  private record Content(int term, RaftPosition position, int chunkIndex) {}

  /** A link that is never idle reports no delivery. */
  private static final long MAX_TRANSFER_MILLIS = 30_000;

  private final Map<String, Map<Content, Long>> sendMillisByPeer = new HashMap<>();
  private final Map<String, Integer> connectionNumbersByPeer = new HashMap<>();

  /** Returns whether {@code message}, an append or a chunk, should be sent on {@code link}. */
  boolean admitMessage(String peerName, RaftMessage message, LinkState link, long nowMillis) {
    boolean chunk = message.hasSnapshotChunk();
    Content content =
        new Content(
            message.getTerm(),
            chunk ? message.getSnapshotChunk().getPosition() : message.getAppend().getPrevious(),
            chunk ? message.getSnapshotChunk().getChunkIndex() : -1);
    Map<Content, Long> sendMillis =
        sendMillisByPeer.computeIfAbsent(peerName, name -> new HashMap<>());
    // A closed connection discards its messages, and a link without one reports no delivery.
    int connectionNumber = link.getConnectionNumber();
    boolean transferEnded =
        !Objects.equals(connectionNumbersByPeer.put(peerName, connectionNumber), connectionNumber)
            || link.isDelivered();
    sendMillis
        .values()
        .removeIf(millis -> transferEnded || nowMillis - millis >= MAX_TRANSFER_MILLIS);
    return sendMillis.putIfAbsent(content, nowMillis) == null;
  }
}
