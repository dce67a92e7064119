package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.SiteLimited;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.protocol.site.SiteMessage.WorkerList;
import io.tallystream.runtime.Endpoint;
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
  private final PendingFrames frames;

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
   * A welcomed connection that timed out. It stays open until a later one has acknowledged a frame,
   * and is used again if it answers first. There is never both a fallback and a home probe.
   */
  private @Nullable ReceiverConnection fallback;

  /**
   * A connection whose hello timed out. Its handshake may be queued or half done, so it stays open,
   * and the next one gets the longest timeout: a busy receiver costs at most two handshakes.
   */
  private @Nullable ReceiverConnection slowHello;

  private Runnable workerListListener = () -> {};
  private int helloVersion = SiteMessage.LATEST_VERSION;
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
    frames = new PendingFrames(eventLoop, this::transmitFrames);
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

  public ClientStatus getStatus() {
    return frames.createStatus(isConnected(), lastProblem);
  }

  /**
   * Queues {@code frame}. The listener is never called from inside this method.
   *
   * @throws IllegalStateException if {@link #hasCapacity} is false
   */
  public void sendFrame(Frame frame, FrameListener listener) {
    if (!hasCapacity()) {
      throw new IllegalStateException(
          "pendingBytes=%d has reached maxPendingBytes=%d"
              .formatted(frames.getByteCount(), options.maxPendingBytes()));
    }
    queueFrame(frame, listener);
  }

  /** Disconnects, and reports a failure for each pending frame. */
  public void close() {
    stopClient(new SendException("the client was closed"));
  }

  /** Like {@link #sendFrame}, for a caller that bounds the pending frames itself. */
  void queueFrame(Frame frame, FrameListener listener) {
    SendException failure = terminalFailure;
    if (failure != null) {
      eventLoop.execute(() -> listener.handleFailure(failure));
      return;
    }
    frames.addFrame(frame, listener);
    transmitFrames();
  }

  /** Adds workers that were announced earlier, and runs {@code listener} at each announcement. */
  void trackReceivers(List<Endpoint> announcedWorkers, Runnable listener) {
    selector.restoreAnnounced(announcedWorkers);
    workerListListener = listener;
  }

  List<Endpoint> getAnnouncedReceivers() {
    return selector.getAnnounced();
  }

  /** Replaces the connection by one to the same receiver, with the current credential. */
  void reconnect() {
    if (terminalFailure == null) {
      closeConnections();
      suspendSending(0);
    }
  }

  private ReceiverConnection openConnection(Endpoint receiver) {
    return new ReceiverConnection(environment, receiver, helloVersion, connectionEvents);
  }

  private void resumeSending() {
    resumeTimer = null;
    if (connection == null) {
      connection = openConnection(selector.getCurrent());
      lastProgressMillis = eventLoop.getMonotonicMillis();
      armTimeoutTimer(
          lastProgressMillis
              + Math.min(timeout.getConnectTimeoutMillis(), timeout.getTimeoutMillis()));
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
    long timeoutMillis = getTimeoutMillis(connection);
    long deadlineMillis = lastProgressMillis + timeoutMillis;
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
      handleTimeout(connection, timeoutMillis);
    }
  }

  private long getTimeoutMillis(ReceiverConnection current) {
    if (!current.isEstablished()) {
      return timeout.getConnectTimeoutMillis();
    }
    return current.isWelcomed() || slowHello == null
        ? timeout.getTimeoutMillis()
        : Math.max(timeout.getTimeoutMillis(), AdaptiveTimeout.MAX_TIMEOUT_MILLIS);
  }

  private void handleTimeout(ReceiverConnection silent, long timeoutMillis) {
    countEvent("client_timeouts_total", "Connections without an answer in time.");
    selector.recordSilence();
    if (!silent.isEstablished()) {
      timeout.recordConnectTimeout();
      switchReceiver("cannot connect within " + timeoutMillis + " ms", null);
      return;
    }
    timeout.recordTimeout();
    if (!silent.isWelcomed()) {
      closeSlowHello();
      slowHello = silent;
      connection = null;
    } else if (fallback == null) {
      frames.markFallback();
      fallback = silent;
      connection = null;
    }
    switchReceiver("no answer within " + timeoutMillis + " ms", null);
    if (!silent.isWelcomed()) {
      // The return home would otherwise be a third handshake.
      selector.selectHomeUnlessSilent();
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
      delayMillis = Math.max(delayMillis, limitRetryDelay(retry.delayMillis()));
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

  private void closeSlowHello() {
    if (slowHello != null) {
      slowHello.close();
      slowHello = null;
    }
  }

  /** Uses the fallback or the slow hello again, which has answered before the current one. */
  private void returnToConnection(ReceiverConnection lateConnection) {
    countEvent("client_spurious_timeouts_total", "Timed-out connections that answered first.");
    cancelResume();
    if (lateConnection == fallback) {
      closeConnections();
      closeSlowHello();
      fallback = null;
      frames.restoreFallback();
    } else {
      slowHello = connection;
    }
    connection = lateConnection;
    selector.selectReceiver(lateConnection.getReceiver());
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
      if (homeProbe != null && !homeProbe.isAwaitingWelcome(eventLoop.getMonotonicMillis())) {
        closeHomeProbe();
      }
      if (homeProbe == null && fallback == null && isConnected()) {
        homeProbe = openConnection(selector.getHome());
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

  private void handleWelcome(ReceiverConnection source, Welcome welcome) {
    selector.recordAnswer(source.getReceiver());
    // A probe may have waited for a paused receiver, which says nothing about later answers.
    long setupMillis =
        source == homeProbe ? 0 : eventLoop.getMonotonicMillis() - source.getOpenedMillis();
    timeout.recordWelcome(setupMillis, welcome.commitIntervalMillis());
    if (frames.getFrameCount() == 0) {
      closeFallback();
    }
    if (slowHello != null
        && fallback == null
        && !selector.isAtHome()
        && slowHello.getReceiver().equals(selector.getHome())) {
      homeProbe = slowHello;
      slowHello = null;
    }
    closeSlowHello();
    scheduleRebalance();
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

  private void handleWorkerList(ReceiverConnection source, WorkerList list) {
    selector.applyWorkerList(source.getReceiver(), list);
    if (homeProbe != null && !homeProbe.getReceiver().equals(selector.getHome())) {
      closeHomeProbe();
      transmitFrames();
    }
    scheduleRebalance();
    workerListListener.run();
  }

  private void handleSiteLimit(SiteLimited limited) {
    countEvent("client_retries_total", "Frames that a receiver asked to be sent again.");
    lastProblem = selector.getCurrent() + ": " + limited.reason();
    lastProgressMillis = eventLoop.getMonotonicMillis();
    frames.limitSite(limited.requestId(), limitRetryDelay(limited.delayMillis()));
    closeFallback();
    transmitFrames();
  }

  static List<String> describeLayout(Schema fields) {
    return fields.fields().stream().map(field -> field.name() + " " + field.type()).toList();
  }

  private void handleAcknowledgement(long requestId) {
    PendingFrames.Entry frame = completeFrame(requestId, true);
    if (frame != null) {
      timeout.recordAnswer(frame.sentMillis, lastProgressMillis);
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
      long delayMillis = limitRetryDelay(retry.delayMillis());
      suspendSending(delayMillis + environment.getRandom().nextLong(delayMillis));
    }
  }

  private static long limitRetryDelay(long delayMillis) {
    return Math.min(MAX_RETRY_DELAY_MILLIS, Math.max(1, delayMillis));
  }

  private void handleRefusal(ReceiverConnection source, Refusal refusal) {
    String problem = refusal.code() + ": " + refusal.reason();
    if (refusal.code() == RefusalCode.PROTOCOL_ERROR) {
      switchReceiver(problem, null);
    } else if (refusal.code() == RefusalCode.UNSUPPORTED_VERSION
        && source.getVersion() > SiteMessage.VERSION) {
      helloVersion = SiteMessage.VERSION;
      reconnect();
    } else if (refusal.requestId() == SiteMessage.CONNECTION_REQUEST_ID) {
      stopClient(new SendException(selector.getCurrent() + " refused the connection: " + problem));
    } else {
      PendingFrames.Entry frame = completeFrame(refusal.requestId(), false);
      if (frame != null) {
        lastProblem = selector.getCurrent() + ": " + problem;
        transmitFrames();
        frame.listener.handleFailure(new SendException("the frame was refused: " + problem));
      }
    }
  }

  private PendingFrames.@Nullable Entry completeFrame(long requestId, boolean acknowledged) {
    lastProgressMillis = eventLoop.getMonotonicMillis();
    return frames.completeFrame(requestId, acknowledged);
  }

  private void stopClient(SendException failure) {
    if (terminalFailure != null) {
      return;
    }
    terminalFailure = failure;
    closeConnections();
    closeFallback();
    closeSlowHello();
    cancelResume();
    frames.failAll(failure);
  }

  private void countEvent(String name, String help) {
    environment.getMetrics().getMetric(name, help).increment();
  }

  private final class ConnectionEvents implements ReceiverConnection.Listener {
    @Override
    public void handleAnswer(ReceiverConnection source, SiteMessage answer) {
      if (answer instanceof WorkerList list) {
        handleWorkerList(source, list);
        return;
      }
      if (source == fallback || source == slowHello) {
        if (!(answer instanceof Acknowledgement || answer instanceof Welcome)) {
          handleDisconnect(source, "refused");
          return;
        }
        returnToConnection(source);
      }
      if (answer instanceof Welcome welcome) {
        handleWelcome(source, welcome);
      } else if (source == homeProbe) {
        handleDisconnect(source, "refused");
      } else if (answer instanceof Acknowledgement acknowledgement) {
        handleAcknowledgement(acknowledgement.requestId());
      } else if (answer instanceof RetryLater retry) {
        handleRetryLater(retry);
      } else if (answer instanceof Refusal refusal) {
        handleRefusal(source, refusal);
      } else if (answer instanceof SiteLimited limited) {
        handleSiteLimit(limited);
      } else {
        handleDisconnect(source, "unexpected " + answer.getClass().getSimpleName());
      }
    }

    @Override
    public void handleDisconnect(ReceiverConnection source, String reason) {
      if (source == fallback) {
        closeFallback();
      } else if (source == slowHello) {
        closeSlowHello();
      } else if (source == homeProbe) {
        closeHomeProbe();
        transmitFrames();
      } else {
        long elapsedMillis = eventLoop.getMonotonicMillis() - lastProgressMillis;
        if (source.isWelcomed()) {
          // The worker may come back upgraded.
          helloVersion = SiteMessage.LATEST_VERSION;
        } else if (elapsedMillis >= options.minTimeoutMillis()) {
          // A refused connection fails at once, and one to a host that is off only after a time.
          selector.recordSilence();
        }
        switchReceiver(reason, null);
      }
    }
  }
}
