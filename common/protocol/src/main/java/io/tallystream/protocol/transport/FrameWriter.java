package io.tallystream.protocol.transport;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Queues the envelopes of one link, and passes them to its connection by priority, while the peer
 * has granted credit. What has not been passed on can still be overtaken.
 */
final class FrameWriter {
  /** A queue that has been passed over this often goes next. */
  private static final int MAX_SKIP_COUNT = 4;

  private final FlowControl flow;

  /** In the order of their priorities. */
  private final List<SendQueue> queues = new ArrayList<>();

  /** The priorities whose producers were told that they have no credit. */
  private final Set<Priority> deniedPriorities = EnumSet.noneOf(Priority.class);

  private @Nullable Connection connection;

  // The sent bytes without credit: those for which it has been requested, and the later ones.
  private long requestedBytes;
  private int unrequestedBytes;

  private Priority lastPriority = Priority.CONTROL;
  private boolean publishing;
  private boolean awaitingTurn;
  private EventLoop.@Nullable Timer pingTimer;
  private int unansweredPingCount;

  FrameWriter(FlowControl flow) {
    this.flow = flow;
  }

  /** Returns whether {@code envelope} is sent in chunks. */
  boolean addEnvelope(Priority priority, Envelope envelope) {
    boolean chunked = getQueue(priority).addEnvelope(envelope);
    writeFrames();
    return chunked;
  }

  boolean isEmpty() {
    for (SendQueue queue : queues) {
      if (!queue.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  long getQueuedBytes() {
    long byteCount = connection == null ? 0 : connection.getQueuedBytes();
    for (SendQueue queue : queues) {
      byteCount += queue.getByteCount();
    }
    return byteCount;
  }

  boolean hasCredit(Priority priority) {
    boolean granted = isBelowProducerLimit(priority);
    if (!granted) {
      deniedPriorities.add(priority);
      updatePingTimer();
    }
    return granted;
  }

  /** Returns whether data waits for a peer that has not answered a ping within its interval. */
  boolean isPeerSilent() {
    return unansweredPingCount > 1;
  }

  /** Continues on {@code newConnection}, which starts with a whole window. */
  void setConnection(@Nullable Connection newConnection) {
    boolean rewound = false;
    for (SendQueue queue : queues) {
      rewound |= queue.rewindStarted();
    }
    if (rewound && connection != null) {
      connection.sendMessage(Frames.encodeReset());
    }
    connection = newConnection;
    requestedBytes = 0;
    unrequestedBytes = 0;
    unansweredPingCount = 0;
    writeFrames();
  }

  /** Forgets the connection and every envelope. */
  void discardEnvelopes() {
    queues.clear();
    setConnection(null);
  }

  void addCredit(int byteCount) {
    requestedBytes = Math.max(0, requestedBytes - byteCount);
    unansweredPingCount = 0;
    writeFrames();
  }

  private boolean isBelowProducerLimit(Priority priority) {
    return getQueue(priority).getByteCount() + requestedBytes <= flow.producerBytes();
  }

  private SendQueue getQueue(Priority priority) {
    for (SendQueue queue : queues) {
      if (queue.getPriority() == priority) {
        return queue;
      }
    }
    SendQueue queue = new SendQueue(priority, flow.getChunkBytes());
    queues.add(queue);
    queues.sort(Comparator.comparing(SendQueue::getPriority));
    return queue;
  }

  private void writeFrames() {
    Connection target = connection;
    if (target != null) {
      for (SendQueue queue = selectQueue(); queue != null; queue = selectQueue()) {
        writeFrame(target, queue);
      }
    }
    boolean nowPublishing = requestedBytes > 0 && lastPriority == Priority.PUBLICATION;
    if (publishing != nowPublishing) {
      publishing = nowPublishing;
      flow.throttle().addIncomplete(publishing ? 1 : -1);
    }
    if (!deniedPriorities.isEmpty() && deniedPriorities.removeIf(this::isBelowProducerLimit)) {
      flow.onCredit().run();
    }
    updatePingTimer();
  }

  /** Returns the queue whose turn it is, or null if none may send. */
  private @Nullable SendQueue selectQueue() {
    SendQueue selected = null;
    for (SendQueue queue : queues) {
      if (queue.isEmpty()) {
        continue;
      }
      if (!queue.getPriority().needsCredit()) {
        return queue;
      }
      if (selected == null
          || queue.getSkipCount() > Math.max(MAX_SKIP_COUNT - 1, selected.getSkipCount())) {
        selected = queue;
      }
    }
    if (selected == null || requestedBytes + unrequestedBytes >= flow.windowBytes()) {
      return null;
    }
    if (selected.getPriority().isBackground() && !isBackgroundTurn()) {
      return null;
    }
    return selected;
  }

  private boolean isBackgroundTurn() {
    if (!awaitingTurn && !flow.throttle().allowsBackground()) {
      awaitingTurn = true;
      flow.throttle()
          .awaitTurn(
              () -> {
                awaitingTurn = false;
                writeFrames();
              });
    }
    return !awaitingTurn;
  }

  private void writeFrame(Connection target, SendQueue queue) {
    Priority priority = queue.getPriority();
    if (!priority.needsCredit()) {
      queue.sendNext(target);
      return;
    }
    for (SendQueue other : queues) {
      if (!other.isEmpty()) {
        other.recordSkip();
      }
    }
    int byteCount = queue.sendNext(target);
    lastPriority = priority;
    if (priority == Priority.PUBLICATION) {
      flow.throttle().recordPublication(byteCount);
    } else if (priority.isBackground()) {
      flow.throttle().recordBackground(byteCount);
    }
    unrequestedBytes += byteCount;
    if (unrequestedBytes >= flow.getCreditStepBytes()) {
      target.sendMessage(Frames.encodeCreditRequest(unrequestedBytes));
      requestedBytes += unrequestedBytes;
      unrequestedBytes = 0;
    }
  }

  /** Without unacknowledged data, the kernel would not notice that the connection is broken. */
  private void updatePingTimer() {
    boolean waiting = connection != null && !(isEmpty() && deniedPriorities.isEmpty());
    if (waiting && pingTimer == null) {
      pingTimer = flow.eventLoop().schedule(Timeouts.RETRY_MILLIS, this::sendPing);
    } else if (!waiting && pingTimer != null) {
      pingTimer.cancel();
      pingTimer = null;
    }
  }

  private void sendPing() {
    pingTimer = null;
    if (connection != null) {
      connection.sendMessage(Frames.encodeCreditRequest(0));
      unansweredPingCount++;
      updatePingTimer();
      if (isPeerSilent() && !deniedPriorities.isEmpty()) {
        flow.onCredit().run();
      }
    }
  }
}
