package io.tallystream.protocol.transport;

import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.Connection;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The unsent envelopes of one priority for one peer. A started envelope is finished first. */
final class SendQueue {
  private final Priority priority;
  private final int maxChunkBytes;
  private final PriorityQueue<OutgoingEnvelope> waiting = new PriorityQueue<>(1);
  private @Nullable OutgoingEnvelope started;
  private long nextSequence;
  private long latestBatch;
  private long byteCount;
  private int skipCount;

  SendQueue(Priority priority, int maxChunkBytes) {
    this.priority = priority;
    this.maxChunkBytes = maxChunkBytes;
  }

  Priority getPriority() {
    return priority;
  }

  boolean isEmpty() {
    return started == null && waiting.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns how many frames of other priorities were sent since this queue's turn. */
  int getSkipCount() {
    return skipCount;
  }

  void recordSkip() {
    skipCount++;
  }

  /** Returns whether {@code envelope} is sent in chunks. */
  boolean addEnvelope(Envelope envelope) {
    long batch =
        switch (envelope.getBodyCase()) {
          case STAGE_ROWS -> envelope.getStageRows().getBatch();
          case SHUFFLE_MESSAGE -> envelope.getShuffleMessage().getBatch();
          case RELAY_MESSAGE -> envelope.getRelayMessage().getBatch();
          // A probe measures the wait of everything that is queued.
          case LINK_PROBE -> latestBatch;
          default -> 0;
        };
    latestBatch = Math.max(latestBatch, batch);
    OutgoingEnvelope outgoing =
        new OutgoingEnvelope(envelope, priority, batch, nextSequence++, maxChunkBytes);
    waiting.add(outgoing);
    byteCount += outgoing.getUnsentBytes();
    return outgoing.isChunked();
  }

  /** Sends one frame or chunk, and returns its bytes. The queue must not be empty. */
  int sendNext(Connection connection) {
    OutgoingEnvelope outgoing = started == null ? waiting.remove() : started;
    int sentBytes = outgoing.sendNext(connection);
    started = outgoing.getUnsentBytes() > 0 ? outgoing : null;
    byteCount -= sentBytes;
    skipCount = 0;
    return sentBytes;
  }

  /** Restarts the envelope that is partly sent, and returns whether there is one. */
  boolean rewindStarted() {
    if (started == null) {
      return false;
    }
    byteCount += started.getSentBytes();
    started.rewindChunks();
    return true;
  }
}
