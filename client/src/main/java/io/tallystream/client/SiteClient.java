package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends frames until each is acknowledged. It pipelines them to one receiver, resends them to
 * another after a close, a timeout or a request to do so, and later returns to its home receiver.
 *
 * <p>It is a deterministic state machine: call it only on the environment's event loop. Any number
 * of instances may share one environment.
 */
public final class SiteClient {
  /** The memory of a pending frame apart from its message. */
  private static final int FRAME_OVERHEAD_BYTES = 160;

  /** A timer this late means that this process was stalled, and answers may be waiting unread. */
  private static final long LOCAL_STALL_MILLIS = 50;

  private static final long MAX_RETRY_DELAY_MILLIS = 10_000;

  private static final class PendingFrame {
    final long requestId;
    final ByteSlice message;
    final FrameListener listener;
    long sentMillis;

    PendingFrame(long requestId, ByteSlice message, FrameListener listener) {
      this.requestId = requestId;
      this.message = message;
      this.listener = listener;
    }
  }

  private final NodeEnvironment environment;
  private final EventLoop eventLoop;
  private final ClientOptions options;
  private final ReceiverSelector selector;
  private final AdaptiveTimeout timeout;
  private final ConnectionEvents connectionEvents = new ConnectionEvents();
  private final ArrayDeque<PendingFrame> unsentFrames = new ArrayDeque<>(2);
  private final Map<Long, PendingFrame> sentFramesByRequestId = new LinkedHashMap<>(2);

  private @Nullable Schema schema;
  private @Nullable ReceiverConnection connection;

  /** A second connection, to the home receiver, which takes over once it is welcomed. */
  private @Nullable ReceiverConnection homeProbe;

  /**
   * A switch that waits until every frame in flight has its answer. Closing earlier would discard
   * the acknowledgements of the admitted frames, so an overloaded cluster would store the same
   * frames again and again and acknowledge none.
   */
  private @Nullable Runnable pendingSwitch;

  /** The frames in flight that were answered with a retry while the switch is pending. */
  private int deferredFrameCount;

  private @Nullable SendException terminalFailure;
  private EventLoop.@Nullable Timer resumeTimer;
  private EventLoop.@Nullable Timer timeoutTimer;
  private long timeoutTimerDueMillis;
  private boolean rebalanceScheduled;
  private boolean retriedSinceAcknowledgement;
  private String lastProblem = "";
  private long lastProgressMillis;
  private long nextRequestId = 1;
  private long pendingBytes;

  /**
   * Creates a client and starts to connect.
   *
   * @param affinity selects the home receiver, modulo the number of receivers
   */
  public SiteClient(NodeEnvironment environment, ClientOptions options, long affinity) {
    this.environment = environment;
    this.options = options;
    eventLoop = environment.getEventLoop();
    schema = options.schema();
    selector = new ReceiverSelector(options.receivers(), affinity, environment.getRandom());
    timeout = new AdaptiveTimeout(options.minTimeoutMillis());
    resumeSending();
  }

  /** Returns whether {@link #sendFrame} accepts a frame. Each outcome frees capacity. */
  public boolean hasCapacity() {
    return pendingBytes < options.maxPendingBytes();
  }

  public int getPendingFrameCount() {
    return unsentFrames.size() + sentFramesByRequestId.size();
  }

  /** Returns whether a receiver has accepted the current connection. */
  public boolean isConnected() {
    return connection != null && connection.isWelcomed();
  }

  /** Returns the configured schema, or else the cluster's once a receiver has announced it. */
  public @Nullable Schema getSchema() {
    return schema;
  }

  /** Returns why the client has stopped for good, or null while it runs. */
  public @Nullable SendException getTerminalFailure() {
    return terminalFailure;
  }

  /** Returns the latest reason for a resend or a reconnect, or the empty string. */
  public String getLastProblem() {
    return lastProblem;
  }

  /**
   * Queues {@code frame}. The listener is never called from inside this method.
   *
   * @throws IllegalStateException if {@link #hasCapacity} is false
   */
  public void sendFrame(Frame frame, FrameListener listener) {
    SendException failure = terminalFailure;
    if (failure != null) {
      eventLoop.execute(() -> listener.handleFailure(failure));
      return;
    }
    if (!hasCapacity()) {
      throw new IllegalStateException(
          "pendingBytes=%d has reached maxPendingBytes=%d"
              .formatted(pendingBytes, options.maxPendingBytes()));
    }
    long requestId = nextRequestId++;
    ByteSlice message =
        SiteCodec.encodeMessage(
            new DataFrame(
                requestId,
                frame.siteId(),
                frame.streamId(),
                frame.firstSequence(),
                frame.recordCount(),
                frame.body()));
    pendingBytes += message.length() + FRAME_OVERHEAD_BYTES;
    unsentFrames.add(new PendingFrame(requestId, message, listener));
    transmitFrames();
  }

  /** Disconnects, and reports a failure for each pending frame. */
  public void close() {
    stopClient(new SendException("the client was closed"));
  }

  private void resumeSending() {
    resumeTimer = null;
    if (connection == null) {
      connection =
          new ReceiverConnection(environment.getNetwork(), selector.getCurrent(), connectionEvents);
      lastProgressMillis = eventLoop.getMonotonicMillis();
      armTimeoutTimer(lastProgressMillis + timeout.getTimeoutMillis());
    }
    transmitFrames();
  }

  private void suspendSending(long delayMillis) {
    if (resumeTimer != null) {
      resumeTimer.cancel();
    }
    resumeTimer = eventLoop.schedule(delayMillis, this::resumeSending);
  }

  /** Sends nothing before the welcome, since the receiver's job may have another schema. */
  private void transmitFrames() {
    if (pendingSwitch != null) {
      if (deferredFrameCount >= sentFramesByRequestId.size()) {
        pendingSwitch.run();
      }
      return;
    }
    if (homeProbe != null && homeProbe.isWelcomed()) {
      // Switching only when no frame is in flight causes no duplicates.
      if (!sentFramesByRequestId.isEmpty()) {
        return;
      }
      switchToHome(homeProbe);
    }
    if (connection == null
        || !connection.isWelcomed()
        || resumeTimer != null
        || unsentFrames.isEmpty()) {
      return;
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    if (sentFramesByRequestId.isEmpty()) {
      lastProgressMillis = nowMillis;
    }
    for (PendingFrame frame = unsentFrames.poll(); frame != null; frame = unsentFrames.poll()) {
      frame.sentMillis = nowMillis;
      sentFramesByRequestId.put(frame.requestId, frame);
      connection.sendMessage(frame.message);
    }
    armTimeoutTimer(lastProgressMillis + timeout.getTimeoutMillis());
  }

  /** Keeps one timer, which acknowledgements do not cancel: it rereads the deadline when due. */
  private void armTimeoutTimer(long deadlineMillis) {
    if (timeoutTimer != null) {
      if (timeoutTimerDueMillis <= deadlineMillis) {
        return;
      }
      timeoutTimer.cancel();
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    timeoutTimerDueMillis = Math.max(nowMillis, deadlineMillis);
    timeoutTimer = eventLoop.schedule(timeoutTimerDueMillis - nowMillis, this::checkTimeout);
  }

  private void checkTimeout() {
    timeoutTimer = null;
    if (connection == null || (connection.isWelcomed() && sentFramesByRequestId.isEmpty())) {
      return;
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    long deadlineMillis = lastProgressMillis + timeout.getTimeoutMillis();
    if (!sentFramesByRequestId.isEmpty()) {
      long oldestSentMillis = sentFramesByRequestId.values().iterator().next().sentMillis;
      deadlineMillis =
          Math.min(deadlineMillis, oldestSentMillis + 2 * AdaptiveTimeout.MAX_TIMEOUT_MILLIS);
    }
    if (nowMillis < deadlineMillis) {
      armTimeoutTimer(deadlineMillis);
    } else if (nowMillis - timeoutTimerDueMillis > LOCAL_STALL_MILLIS) {
      armTimeoutTimer(nowMillis + LOCAL_STALL_MILLIS);
    } else {
      countEvent("client_timeouts_total", "Receivers left because they did not answer in time.");
      String problem = "no answer within " + timeout.getTimeoutMillis() + " ms";
      timeout.recordTimeout();
      switchReceiver(problem, "", 0);
    }
  }

  private void switchReceiver(String problem, String preferredReceiver, long minDelayMillis) {
    countEvent("client_failovers_total", "Connections given up for another receiver.");
    lastProblem = selector.getCurrent() + ": " + problem;
    closeConnections();
    retriedSinceAcknowledgement = false;
    suspendSending(Math.max(minDelayMillis, selector.selectNext(preferredReceiver)));
    scheduleRebalance();
  }

  /** Closes both connections, and queues the frames in flight ahead of the unsent ones. */
  private void closeConnections() {
    pendingSwitch = null;
    deferredFrameCount = 0;
    closeHomeProbe();
    if (connection != null) {
      connection.close();
      connection = null;
    }
    List<PendingFrame> sentFrames = new ArrayList<>(sentFramesByRequestId.values());
    sentFramesByRequestId.clear();
    for (int index = sentFrames.size() - 1; index >= 0; index--) {
      unsentFrames.addFirst(sentFrames.get(index));
    }
  }

  private void closeHomeProbe() {
    if (homeProbe != null) {
      homeProbe.close();
      homeProbe = null;
    }
  }

  private void scheduleRebalance() {
    if (!rebalanceScheduled && !selector.isAtHome()) {
      rebalanceScheduled = true;
      eventLoop.schedule(
          selector.drawRebalanceDelay(options.rebalanceIntervalMillis()), this::probeHome);
    }
  }

  private void probeHome() {
    rebalanceScheduled = false;
    if (terminalFailure == null && !selector.isAtHome()) {
      closeHomeProbe();
      homeProbe =
          new ReceiverConnection(environment.getNetwork(), selector.getHome(), connectionEvents);
      scheduleRebalance();
      transmitFrames();
    }
  }

  private void switchToHome(ReceiverConnection probe) {
    countEvent("client_rebalances_total", "Returns to the home receiver.");
    homeProbe = null;
    closeConnections();
    connection = probe;
    selector.selectHome();
  }

  private void handleWelcome(Welcome welcome) {
    if (schema == null) {
      schema = welcome.schema();
    } else if (!describeLayout(schema).equals(describeLayout(welcome.schema()))) {
      stopClient(
          new SendException(
              "the job's fields=%s differ from the client's fields=%s"
                  .formatted(describeLayout(welcome.schema()), describeLayout(schema))));
    }
    transmitFrames();
  }

  private static List<String> describeLayout(Schema fields) {
    return fields.fields().stream().map(field -> field.name() + " " + field.type()).toList();
  }

  private void handleAcknowledgement(long requestId) {
    PendingFrame frame = completeFrame(requestId);
    if (frame != null) {
      timeout.recordLatency(lastProgressMillis - frame.sentMillis);
      selector.recordSuccess();
      retriedSinceAcknowledgement = false;
      transmitFrames();
      frame.listener.handleAcknowledgement();
    }
  }

  private void handleRetryLater(RetryLater retry) {
    countEvent("client_retries_total", "Frames that a receiver asked to be sent again.");
    long delayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, Math.max(1, retry.delayMillis()));
    // The frames of one window are deferred together, which counts as one deferral.
    boolean deferredTwice = retriedSinceAcknowledgement && resumeTimer == null;
    long minDelayMillis =
        retry.switchReceiver() && options.receivers().size() > 1 ? 0 : delayMillis;
    Runnable switchAction =
        () -> switchReceiver(retry.reason(), retry.preferredReceiver(), minDelayMillis);
    if (retry.requestId() == SiteMessage.CONNECTION_REQUEST_ID) {
      switchAction.run();
    } else if (pendingSwitch != null || retry.switchReceiver() || deferredTwice) {
      pendingSwitch = pendingSwitch == null ? switchAction : pendingSwitch;
      deferredFrameCount++;
      transmitFrames();
    } else {
      PendingFrame frame = sentFramesByRequestId.remove(retry.requestId());
      if (frame != null) {
        lastProblem = selector.getCurrent() + ": " + retry.reason();
        lastProgressMillis = eventLoop.getMonotonicMillis();
        retriedSinceAcknowledgement = true;
        unsentFrames.add(frame);
        suspendSending(delayMillis + environment.getRandom().nextLong(delayMillis));
      }
    }
  }

  private void handleRefusal(Refusal refusal) {
    String problem = refusal.code() + ": " + refusal.reason();
    if (refusal.code() == RefusalCode.PROTOCOL_ERROR) {
      switchReceiver(problem, "", 0);
    } else if (refusal.requestId() == SiteMessage.CONNECTION_REQUEST_ID) {
      stopClient(new SendException(selector.getCurrent() + " refused the connection: " + problem));
    } else {
      PendingFrame frame = completeFrame(refusal.requestId());
      if (frame != null) {
        transmitFrames();
        frame.listener.handleFailure(new SendException("the frame was refused: " + problem));
      }
    }
  }

  private @Nullable PendingFrame completeFrame(long requestId) {
    PendingFrame frame = sentFramesByRequestId.remove(requestId);
    if (frame != null) {
      lastProgressMillis = eventLoop.getMonotonicMillis();
      pendingBytes -= frame.message.length() + FRAME_OVERHEAD_BYTES;
    }
    return frame;
  }

  private void stopClient(SendException failure) {
    if (terminalFailure != null) {
      return;
    }
    terminalFailure = failure;
    closeConnections();
    if (resumeTimer != null) {
      resumeTimer.cancel();
    }
    pendingBytes = 0;
    for (PendingFrame frame = unsentFrames.poll(); frame != null; frame = unsentFrames.poll()) {
      frame.listener.handleFailure(failure);
    }
  }

  private void countEvent(String name, String help) {
    environment.getMetrics().getMetric(name, help).increment();
  }

  private final class ConnectionEvents implements ReceiverConnection.Listener {
    @Override
    public void handleAnswer(ReceiverConnection source, SiteMessage answer) {
      if (answer instanceof Welcome welcome) {
        handleWelcome(welcome);
      } else if (source == homeProbe) {
        handleDisconnect(source, "refused");
      } else if (answer instanceof Acknowledgement acknowledgement) {
        handleAcknowledgement(acknowledgement.requestId());
      } else if (answer instanceof RetryLater retry) {
        handleRetryLater(retry);
      } else if (answer instanceof Refusal refusal) {
        handleRefusal(refusal);
      } else {
        handleDisconnect(source, "unexpected " + answer.getClass().getSimpleName());
      }
    }

    @Override
    public void handleDisconnect(ReceiverConnection source, String reason) {
      if (source == homeProbe) {
        closeHomeProbe();
        transmitFrames();
      } else {
        switchReceiver(reason, "", 0);
      }
    }
  }
}
