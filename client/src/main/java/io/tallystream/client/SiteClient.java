package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends frames until each is acknowledged. It pipelines them to one receiver, resends them to
 * another after a close, a timeout or a request to do so, and later returns to its home receiver.
 *
 * <p>It is a deterministic state machine: call it only on the environment's event loop. Any number
 * of instances may share one environment.
 */
public final class SiteClient {
  /** A timer this late means that this process was stalled, and answers may be waiting unread. */
  private static final long LOCAL_STALL_MILLIS = 50;

  private static final long MAX_RETRY_DELAY_MILLIS = 10_000;

  private final NodeEnvironment environment;
  private final EventLoop eventLoop;
  private final ClientOptions options;
  private final ReceiverSelector selector;
  private final AdaptiveTimeout timeout;
  private final ConnectionEvents connectionEvents = new ConnectionEvents();
  private final PendingFrames frames = new PendingFrames();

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

  /**
   * A connection that timed out. It stays open until a later one has acknowledged a frame, and is
   * used again if it answers first. There is never both a fallback and a home probe.
   */
  private @Nullable ReceiverConnection fallback;

  private @Nullable SendException terminalFailure;
  private EventLoop.@Nullable Timer resumeTimer;
  private EventLoop.@Nullable Timer timeoutTimer;
  private long timeoutTimerDueMillis;
  private boolean rebalanceScheduled;
  private boolean retriedSinceAcknowledgement;
  private String lastProblem = "";
  private long lastProgressMillis;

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
    return frames.getByteCount() < options.maxPendingBytes();
  }

  public int getPendingFrameCount() {
    return frames.getFrameCount();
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
              .formatted(frames.getByteCount(), options.maxPendingBytes()));
    }
    frames.addFrame(frame, listener);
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
    cancelResume();
    resumeTimer = eventLoop.schedule(delayMillis, this::resumeSending);
  }

  private void cancelResume() {
    if (resumeTimer != null) {
      resumeTimer.cancel();
      resumeTimer = null;
    }
  }

  /** Sends nothing before the welcome, since the receiver's job may have another schema. */
  private void transmitFrames() {
    if (pendingSwitch != null) {
      if (!frames.hasInFlight()) {
        pendingSwitch.run();
      }
      return;
    }
    if (homeProbe != null && homeProbe.isWelcomed()) {
      // Switching only when no frame is in flight causes no duplicates.
      if (frames.hasInFlight()) {
        return;
      }
      switchToHome(homeProbe);
    }
    if (connection == null
        || !connection.isWelcomed()
        || resumeTimer != null
        || !frames.hasUnsent()) {
      return;
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    if (!frames.hasInFlight()) {
      lastProgressMillis = nowMillis;
    }
    frames.transmitUnsent(connection, nowMillis);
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
    if (connection == null || (connection.isWelcomed() && !frames.hasInFlight())) {
      return;
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    long deadlineMillis = lastProgressMillis + timeout.getTimeoutMillis();
    if (frames.hasInFlight()) {
      long oldestSentMillis = frames.getOldestSentMillis();
      deadlineMillis =
          Math.min(deadlineMillis, oldestSentMillis + 2 * AdaptiveTimeout.MAX_TIMEOUT_MILLIS);
    }
    if (nowMillis < deadlineMillis) {
      armTimeoutTimer(deadlineMillis);
    } else if (nowMillis - timeoutTimerDueMillis > LOCAL_STALL_MILLIS) {
      armTimeoutTimer(nowMillis + LOCAL_STALL_MILLIS);
    } else {
      countEvent("client_timeouts_total", "Connections without an answer in time.");
      String problem = "no answer within " + timeout.getTimeoutMillis() + " ms";
      timeout.recordTimeout();
      if (!connection.isWelcomed()) {
        selector.recordSilence();
      }
      if (fallback == null) {
        frames.markFallback();
        fallback = connection;
        connection = null;
      }
      switchReceiver(problem, null);
    }
  }

  /** Leaves the current receiver, which asked for that with {@code retry} or else has failed. */
  private void switchReceiver(String problem, @Nullable RetryLater retry) {
    countEvent("client_failovers_total", "Connections given up for another receiver.");
    lastProblem = selector.getCurrent() + ": " + problem;
    closeConnections();
    retriedSinceAcknowledgement = false;
    long delayMillis =
        selector.selectNext(retry == null ? "" : retry.preferredReceiver(), retry != null);
    if (retry != null && !(retry.switchReceiver() && options.receivers().size() > 1)) {
      delayMillis = Math.max(delayMillis, getRetryDelayMillis(retry));
    }
    suspendSending(delayMillis);
    scheduleRebalance();
  }

  /** Closes the connection and the home probe, and queues the frames in flight for a resend. */
  private void closeConnections() {
    pendingSwitch = null;
    closeHomeProbe();
    if (connection != null) {
      connection.close();
      connection = null;
    }
    frames.requeueInFlight();
  }

  private void closeFallback() {
    if (fallback != null) {
      fallback.close();
      fallback = null;
    }
  }

  private void returnToFallback(ReceiverConnection lateConnection) {
    countEvent("client_spurious_timeouts_total", "Timed-out connections that answered first.");
    closeConnections();
    cancelResume();
    fallback = null;
    connection = lateConnection;
    selector.selectReceiver(lateConnection.getReceiver());
    frames.restoreFallback();
    lastProgressMillis = eventLoop.getMonotonicMillis();
    armTimeoutTimer(lastProgressMillis + timeout.getTimeoutMillis());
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
      if (fallback == null) {
        homeProbe =
            new ReceiverConnection(environment.getNetwork(), selector.getHome(), connectionEvents);
      }
      scheduleRebalance();
      transmitFrames();
    }
  }

  private void switchToHome(ReceiverConnection probe) {
    countEvent("client_rebalances_total", "Returns to the home receiver.");
    homeProbe = null;
    closeConnections();
    connection = probe;
    selector.selectReceiver(probe.getReceiver());
  }

  private void handleWelcome(Welcome welcome) {
    timeout.setCommitIntervalMillis(welcome.commitIntervalMillis());
    if (frames.getFrameCount() == 0) {
      closeFallback();
    }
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

  static List<String> describeLayout(Schema fields) {
    return fields.fields().stream().map(field -> field.name() + " " + field.type()).toList();
  }

  private void handleAcknowledgement(long requestId) {
    PendingFrames.Entry frame = completeFrame(requestId);
    if (frame != null) {
      timeout.recordLatency(lastProgressMillis - frame.sentMillis);
      closeFallback();
      selector.recordSuccess();
      retriedSinceAcknowledgement = false;
      transmitFrames();
      frame.listener.handleAcknowledgement();
    }
  }

  private void handleRetryLater(RetryLater retry) {
    countEvent("client_retries_total", "Frames that a receiver asked to be sent again.");

    // The frames of one window are deferred together, which counts as one deferral.
    boolean deferredTwice = retriedSinceAcknowledgement && resumeTimer == null;
    Runnable switchAction = () -> switchReceiver(retry.reason(), retry);
    if (retry.requestId() == SiteMessage.CONNECTION_REQUEST_ID) {
      switchAction.run();
    } else if (pendingSwitch != null || retry.switchReceiver() || deferredTwice) {
      pendingSwitch = pendingSwitch == null ? switchAction : pendingSwitch;
      frames.requeueFrame(retry.requestId());
      transmitFrames();
    } else {
      lastProblem = selector.getCurrent() + ": " + retry.reason();
      lastProgressMillis = eventLoop.getMonotonicMillis();
      retriedSinceAcknowledgement = true;
      frames.requeueFrame(retry.requestId());
      long delayMillis = getRetryDelayMillis(retry);
      suspendSending(delayMillis + environment.getRandom().nextLong(delayMillis));
    }
  }

  private static long getRetryDelayMillis(RetryLater retry) {
    return Math.min(MAX_RETRY_DELAY_MILLIS, Math.max(1, retry.delayMillis()));
  }

  private void handleRefusal(Refusal refusal) {
    String problem = refusal.code() + ": " + refusal.reason();
    if (refusal.code() == RefusalCode.PROTOCOL_ERROR) {
      switchReceiver(problem, null);
    } else if (refusal.requestId() == SiteMessage.CONNECTION_REQUEST_ID) {
      stopClient(new SendException(selector.getCurrent() + " refused the connection: " + problem));
    } else {
      PendingFrames.Entry frame = completeFrame(refusal.requestId());
      if (frame != null) {
        transmitFrames();
        frame.listener.handleFailure(new SendException("the frame was refused: " + problem));
      }
    }
  }

  private PendingFrames.@Nullable Entry completeFrame(long requestId) {
    lastProgressMillis = eventLoop.getMonotonicMillis();
    return frames.completeFrame(requestId);
  }

  private void stopClient(SendException failure) {
    if (terminalFailure != null) {
      return;
    }
    terminalFailure = failure;
    closeConnections();
    closeFallback();
    cancelResume();
    frames.failAll(failure);
  }

  private void countEvent(String name, String help) {
    environment.getMetrics().getMetric(name, help).increment();
  }

  private final class ConnectionEvents implements ReceiverConnection.Listener {
    @Override
    public void handleAnswer(ReceiverConnection source, SiteMessage answer) {
      if (source == fallback) {
        if (answer instanceof Acknowledgement || (answer instanceof Welcome && !isConnected())) {
          returnToFallback(source);
        } else {
          closeFallback();
          return;
        }
      }
      if (answer instanceof Welcome welcome) {
        selector.recordWelcome(source.getReceiver());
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
      if (source == fallback) {
        closeFallback();
      } else if (source == homeProbe) {
        closeHomeProbe();
        transmitFrames();
      } else {
        // A refused connection fails at once; one to a host that is off fails at the connect
        // timeout.
        long elapsedMillis = eventLoop.getMonotonicMillis() - lastProgressMillis;
        if (!source.isWelcomed() && elapsedMillis >= options.minTimeoutMillis()) {
          selector.recordSilence();
        }
        switchReceiver(reason, null);
      }
    }
  }
}
