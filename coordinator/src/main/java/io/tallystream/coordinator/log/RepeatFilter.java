package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.transport.LinkState;
import java.util.HashMap;
import java.util.Map;

/**
 * Drops the repetition of a large message that is still in transit. MicroRaft resends on a timer,
 * and a follower answers every copy of a chunk with a request, so copies multiply on a slow link.
 */
final class RepeatFilter {
  /** {@code chunkIndex} is -1 for the entries after {@code position}. */
  private record Content(int term, RaftPosition position, int chunkIndex) {}

  private record Transfer(Content content, long startMillis) {}

  /** A link that cannot connect never reports a delivery. */
  private static final long MAX_TRANSFER_MILLIS = 5_000;

  private final Map<String, Transfer> lastTransferByPeer = new HashMap<>();

  /** Returns whether {@code message}, an append or a chunk, should be sent on {@code link}. */
  boolean admitMessage(String peerName, RaftMessage message, LinkState link, long nowMillis) {
    boolean chunk = message.hasSnapshotChunk();
    Content content =
        new Content(
            message.getTerm(),
            chunk ? message.getSnapshotChunk().getPosition() : message.getAppend().getPrevious(),
            chunk ? message.getSnapshotChunk().getChunkIndex() : -1);
    Transfer last = lastTransferByPeer.get(peerName);
    if (last != null
        && last.content().equals(content)
        && nowMillis - last.startMillis() < MAX_TRANSFER_MILLIS
        && !link.isDelivered()) {
      return false;
    }
    lastTransferByPeer.put(peerName, new Transfer(content, nowMillis));
    return true;
  }
}
