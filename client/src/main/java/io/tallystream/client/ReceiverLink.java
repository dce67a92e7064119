package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.Busy;
import io.tallystream.protocol.site.SiteMessage.PublicationAnswer;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.SiteLimited;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.protocol.site.SiteMessage.WorkerList;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a {@link SiteClient}. It pipelines the pending frames to one receiver, resends
 * them to another after a close, a timeout or a request to do so, and later returns to its home
 * receiver.
 */
final class ReceiverLink {
  /** Receives what concerns the client as a whole. */
  interface Listener {
    /** May close the link, which then sends nothing. */
    void handleSchema(Schema jobSchema);

    /** Returns the optional fields that the client has after all those of {@code jobSchema}. */
    List<String> listLaterFields(Schema jobSchema);

    void handleWorkerList();

    void handleConnectionRefusal(SendException failure);
  }

  private static final long MAX_RETRY_DELAY_MILLIS = 10_000;

  private final NodeEnvironment environment;
  private final EventLoop eventLoop;
  private final ClientOptions options;
  private final ReceiverSelector selector;
  private final AdaptiveTimeout timeout;
  private final ConnectionEvents connectionEvents = new ConnectionEvents();
  private final PendingFrames frames;
  private final PublicationQueries queries;

  /** The receivers that have refused the latest protocol version since their last welcome. */
  private final Set<Endpoint> olderReceivers = new HashSet<>();

  private final DeadlineTimer timeoutTimer;
  private final Listener listener;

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

  /** The first id that a configured receiver named, or the options' once it matched, or empty. */
  private String learnedClusterId = "";

  /** The connection of the latest acknowledgement or publication answer. */
  private @Nullable ReceiverConnection answeringConnection;

  private long connectionChangeCount;
  private boolean closed;
  private EventLoop.@Nullable Timer resumeTimer;
  private boolean rebalanceScheduled;
  private boolean retriedSinceAcknowledgement;
  private String lastProblem = "";

  /** Until this time, the current connection does not time out. */
  private long busyUntilMillis = Long.MIN_VALUE;

  private long lastProgressMillis;

  ReceiverLink(
      NodeEnvironment environment,
      ClientOptions options,
      ReceiverSelector selector,
      Listener listener) {
    this.environment = environment;
    this.options = options;
    this.selector = selector;
    this.listener = listener;
    eventLoop = environment.getEventLoop();
    frames = new PendingFrames(eventLoop, this::transmitFrames);
    queries = new PublicationQueries(eventLoop, this::transmitFrames, this::leaveForQuery);
    timeout = new AdaptiveTimeout(options.minTimeoutMillis());
    timeoutTimer =
        new DeadlineTimer(
            eventLoop,
            this::findDeadlineMillis,
            () -> Objects.requireNonNull(connection).getReadDelayMillis(),
            this::handleTimeout);
    resumeSending();
  }

  PendingFrames getFrames() {
    return frames;
  }

  PublicationQueries getQueries() {
    return queries;
  }

  boolean isConnected() {
    return connection != null && connection.isWelcomed();
  }

  String getLastProblem() {
    return lastProblem;
  }

  long getConnectionChangeCount() {
    return connectionChangeCount;
  }

  String getLearnedClusterId() {
    return learnedClusterId;
  }

  /** Adopts the {@code clusterId} of an earlier process, unless this one has learned an id. */
  void restoreClusterId(String clusterId) {
    if (learnedClusterId.isEmpty()) {
      learnedClusterId = clusterId;
    }
  }

  /** Replaces the connection by one to the same receiver, with the current credential. */
  void reconnect() {
    if (!closed) {
      closeConnections();
      suspendSending(0);
    }
  }

  /** Reconnects so that a welcome follows. A fallback would take over without one. */
  void requestWelcome() {
    closeFallback();
    reconnect();
  }

  void close() {
    closed = true;
    closeConnections();
    closeFallback();
    closeSlowHello();
    cancelResume();
  }

  /** Returns whether {@code receiver}, which sent {@code welcome}, may receive frames. */
  private boolean checkClusterId(Endpoint receiver, Welcome welcome) {
    String expectedId = getExpectedClusterId();
    if (welcome.clusterId().equals(expectedId)
        || (expectedId.isEmpty() && options.receivers().contains(receiver))) {
      learnedClusterId = welcome.clusterId();
      return true;
    }
    // Another cluster may have taken over a learned address, which only the id or TLS shows.
    return expectedId.isEmpty() && options.credential() != null;
  }

  private String getExpectedClusterId() {
    return Objects.requireNonNullElse(options.clusterId(), learnedClusterId);
  }

  private ReceiverConnection openConnection(Endpoint receiver) {
    int version =
        olderReceivers.contains(receiver)
            ? SiteMessage.CLUSTER_ID_VERSION
            : SiteMessage.LATEST_VERSION;
    return new ReceiverConnection(environment, receiver, version, connectionEvents);
  }

  private void resumeSending() {
    resumeTimer = null;
    if (connection == null) {
      connection = openConnection(selector.getCurrent());
      lastProgressMillis = eventLoop.getMonotonicMillis();
      timeoutTimer.armTimer(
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
  void transmitFrames() {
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
    if (connection == null || !connection.isWelcomed() || resumeTimer != null) {
      return;
    }
    queries.transmitPage(connection);
    if (!frames.hasUnsent()) {
      return;
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    if (!frames.hasInFlight()) {
      busyUntilMillis = Long.MIN_VALUE;
      lastProgressMillis = nowMillis;
    }
    frames.transmitUnsent(connection, nowMillis);
    timeoutTimer.armTimer(lastProgressMillis + timeout.getTimeoutMillis());
  }

  private long findDeadlineMillis() {
    if (connection == null || (connection.isWelcomed() && !frames.hasInFlight())) {
      return DeadlineTimer.NO_DEADLINE;
    }
    long deadlineMillis = lastProgressMillis + getTimeoutMillis(connection);
    if (frames.hasInFlight()) {
      deadlineMillis =
          Math.min(
              deadlineMillis,
              frames.getOldestSentMillis() + 2 * AdaptiveTimeout.MAX_TIMEOUT_MILLIS);
    }
    return Math.max(deadlineMillis, busyUntilMillis);
  }

  private long getTimeoutMillis(ReceiverConnection current) {
    if (!current.isEstablished()) {
      return timeout.getConnectTimeoutMillis();
    }
    return current.isWelcomed() || slowHello == null
        ? timeout.getTimeoutMillis()
        : Math.max(timeout.getTimeoutMillis(), AdaptiveTimeout.MAX_TIMEOUT_MILLIS);
  }

  private void handleTimeout() {
    ReceiverConnection silent = Objects.requireNonNull(connection);
    long timeoutMillis = getTimeoutMillis(silent);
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

  /** The receiver may be paused, or cut off from the leader. */
  private void leaveForQuery() {
    if (isConnected() && pendingSwitch == null) {
      pendingSwitch = () -> switchReceiver("no answer to a publication query", null);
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
    busyUntilMillis = Long.MIN_VALUE;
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
    timeoutTimer.armTimer(lastProgressMillis + timeout.getTimeoutMillis());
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
    if (!closed && !selector.isAtHome()) {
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
    olderReceivers.remove(source.getReceiver());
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
    listener.handleSchema(welcome.schema());
    transmitFrames();
  }

  private void handleWorkerList(ReceiverConnection source, WorkerList list) {
    selector.applyWorkerList(source.getReceiver(), list);
    if (homeProbe != null && !homeProbe.getReceiver().equals(selector.getHome())) {
      closeHomeProbe();
      transmitFrames();
    }
    scheduleRebalance();
    listener.handleWorkerList();
  }

  private void handleBusy(ReceiverConnection source, Busy busy) {
    if (!source.isWelcomed()) {
      if (source == homeProbe) {
        selector.recordHomeFailure();
        closeHomeProbe();
      }
      return;
    }
    if (source == fallback && (connection == null || !connection.isWelcomed())) {
      // Nothing has been resent yet, and the frames already have their turn there.
      returnToConnection(source);
    }
    if (source == connection) {
      lastProblem = selector.getCurrent() + ": the cluster gets more input than it can take";
      busyUntilMillis = eventLoop.getMonotonicMillis() + limitRetryDelay(busy.delayMillis());
    }
  }

  private void handleSiteLimit(SiteLimited limited) {
    countEvent("client_retries_total", "Frames that a receiver asked to be sent again.");
    lastProblem = selector.getCurrent() + ": " + limited.reason();
    lastProgressMillis = eventLoop.getMonotonicMillis();
    frames.limitSite(limited.requestId(), limitRetryDelay(limited.delayMillis()));
    closeFallback();
    transmitFrames();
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
    } else if (retry.delayMillis() == 0
        && pendingSwitch == null
        && fallback == null
        && selector.moveHome(retry.preferredReceiver())) {
      // This receiver still works, so no frame waits for the other's handshake.
      closeHomeProbe();
      homeProbe = openConnection(selector.getHome());
      scheduleRebalance();
      lastProgressMillis = eventLoop.getMonotonicMillis();
      frames.requeueFrame(retry.requestId());
      transmitFrames();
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
    } else if (refusal.code() == RefusalCode.UNSUPPORTED_VERSION && source.supportsQueries()) {
      reconnect();
    } else if (refusal.code() == RefusalCode.UNSUPPORTED_VERSION) {
      switchReceiver(
          "the worker does not speak site protocol version=%d; upgrade the cluster"
              .formatted(SiteMessage.CLUSTER_ID_VERSION),
          null);
    } else if (refusal.requestId() == SiteMessage.CONNECTION_REQUEST_ID) {
      listener.handleConnectionRefusal(
          new SendException(selector.getCurrent() + " refused the connection: " + problem));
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
      if (answer instanceof Busy busy) {
        handleBusy(source, busy);
        return;
      }
      if (answer instanceof Acknowledgement || answer instanceof PublicationAnswer) {
        connectionChangeCount +=
            answeringConnection == null || answeringConnection == source ? 0 : 1;
        answeringConnection = source;
      }
      if (answer instanceof PublicationAnswer publication) {
        queries.handleAnswer(publication);
        return;
      }
      if (answer instanceof Refusal refusal && refusal.code() == RefusalCode.UNSUPPORTED_VERSION) {
        olderReceivers.add(source.getReceiver());
      }
      if (answer instanceof Welcome welcome && !checkClusterId(source.getReceiver(), welcome)) {
        source.close();
        handleDisconnect(
            source,
            "the worker belongs to cluster_id=%s, expected %s"
                .formatted(
                    welcome.clusterId(),
                    getExpectedClusterId().isEmpty()
                        ? "that of a configured receiver, none of which has answered"
                        : getExpectedClusterId()));
        return;
      }
      if (answer instanceof Welcome welcome
          && !listener.listLaterFields(welcome.schema()).isEmpty()) {
        source.close();
        handleDisconnect(
            source,
            "the worker lacks fields=%s; it has not received the job's upgrade, or there was none"
                .formatted(listener.listLaterFields(welcome.schema())));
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
        if (!source.isWelcomed() && elapsedMillis >= options.minTimeoutMillis()) {
          // A refused connection fails at once, and one to a host that is off only after a time.
          selector.recordSilence();
        }
        switchReceiver(reason, null);
      }
    }
  }
}
