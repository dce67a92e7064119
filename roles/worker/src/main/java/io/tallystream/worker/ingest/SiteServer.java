package io.tallystream.worker.ingest;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.Busy;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Hello;
import io.tallystream.protocol.site.SiteMessage.PublicationAnswer;
import io.tallystream.protocol.site.SiteMessage.PublicationQuery;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.SiteLimited;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.protocol.site.SiteMessage.WorkerList;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.worker.confirmations.ConfirmationRelay;
import io.tallystream.worker.context.WorkerContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves the site protocol.
 *
 * <p>Once half of the receiver's memory is in use, the connections with unanswered frames share
 * that half equally. One that exceeds its share is not read until it has answers, which leaves the
 * other half to light senders.
 */
public final class SiteServer {

  /** A site with more unread answers than this is disconnected. */
  private static final long MAX_QUEUED_ANSWER_BYTES = 4 << 20;

  /** Covers the time to the next notice, and a short pause of this worker. */
  private static final Busy BUSY = new Busy(5_000);

  /** Before a welcome, keeps a site from leaving a working connection for this one. */
  private static final Busy UNFIT_AS_HOME = new Busy(0);

  private static final Deferral DEGRADED =
      new Deferral(250, true, "this worker's disk or links are slow");
  private static final Deferral TOO_MANY_CONNECTIONS =
      new Deferral(1_000, true, "this worker has reached max_site_connections");

  private final WorkerContext context;
  private final Receiver receiver;
  private final SiteRedirector redirector;
  private final Schema initialSchema;
  private FrameValidator validator;
  private SchemaVersion validatorVersion = SchemaVersion.getDefaultInstance();
  private final Set<Session> version2Sessions = new LinkedHashSet<>();
  private final long maxConnectionCount;
  private final Metric connectionGauge;
  private final Metric refusalCount;
  private final Metric suspensionCount;
  private final Metric droppedConnectionCount;
  private ByteSlice encodedWorkerList;
  private int connectionCount;
  private int busyConnectionCount;
  private long lastAcknowledgementMillis = Long.MIN_VALUE / 2;

  /** Excludes HTTP input, which could otherwise keep the read window closed. */
  private final ReadWindow readWindow;

  private SiteServer(
      WorkerContext context, Receiver receiver, SiteRedirector redirector, Schema schema) {
    this.context = context;
    this.receiver = receiver;
    this.redirector = redirector;
    validator = new FrameValidator(schema);
    initialSchema = schema;
    readWindow =
        new ReadWindow(
            receiver.getReadWindowBytes(),
            receiver.getMaxPendingBytes() / 2,
            context.getMonotonicMillis());
    encodedWorkerList = encodeWorkerList();
    context.membership().addListener(this::announceWorkers);
    maxConnectionCount = context.getSetting(IngestSettings.MAX_SITE_CONNECTIONS);
    connectionGauge = context.getMetric("site_connections", "Open site connections.");
    refusalCount = context.getMetric("site_refusals_total", "Refused frames and connections.");
    suspensionCount =
        context.getMetric("site_read_suspensions_total", "Times a site exceeded its memory share.");
    droppedConnectionCount =
        context.getMetric(
            "site_connections_dropped_total",
            "Connections closed for the connection limit, no hello, or unread answers.");
  }

  /** Listens on the worker's site port. */
  public static void start(
      WorkerContext context, Receiver receiver, SiteRedirector redirector, Schema schema) {
    SiteServer server = new SiteServer(context, receiver, redirector, schema);
    context
        .environment()
        .getNetwork()
        .limitSiteReads(
            () -> server.readWindow.isOpen() && context.inputLimiter().allowsSocketRead());
    context
        .environment()
        .getNetwork()
        .listen(context.node().getSiteEndpoint(), Audience.SITES, server::acceptConnection);
  }

  private ConnectionHandler acceptConnection(Connection connection) {
    Session session = new Session(connection);
    connectionGauge.set(++connectionCount);
    if (connectionCount > maxConnectionCount) {
      session.deferRequest(SiteMessage.CONNECTION_REQUEST_ID, TOO_MANY_CONNECTIONS);
      session.dropConnection();
    } else {
      session.startHelloTimer();
    }
    return session;
  }

  private FrameValidator getValidator() {
    SchemaVersion version = context.schemas().getVersion();
    if (!version.equals(validatorVersion)) {
      validatorVersion = version;
      validator = new FrameValidator(SchemaVersions.applyInputFields(initialSchema, version));
    }
    return validator;
  }

  /** A client before protocol version 4 stops if the welcome has a field that it lacks. */
  private Schema describeFields(int protocolVersion) {
    Schema schema = SchemaVersions.applyInputFields(initialSchema, context.schemas().getVersion());
    return protocolVersion > SiteMessage.CLUSTER_ID_VERSION ? schema : schema.getInitialFields();
  }

  private ByteSlice encodeWorkerList() {
    return SiteCodec.encodeMessage(
        new WorkerList(context.node().getSiteEndpoint(), context.membership().listSiteEndpoints()));
  }

  private void announceWorkers() {
    encodedWorkerList = encodeWorkerList();
    version2Sessions.forEach(session -> session.connection.sendMessage(encodedWorkerList));
  }

  /** Returns whether input waits because of load. The sites of a stalled worker should leave. */
  private boolean isProgressing() {
    return context.inputLimiter().isLimited()
        || context.getMonotonicMillis() - lastAcknowledgementMillis
            < Network.READ_DELAY_REPEAT_MILLIS / 2;
  }

  private long getMemoryShareBytes() {
    long sharedBytes = receiver.getMaxPendingBytes() / 2;
    boolean contended = receiver.getPendingBytes() > sharedBytes;
    return contended ? sharedBytes / Math.max(1, busyConnectionCount) : sharedBytes;
  }

  /** One site's connection. */
  private final class Session extends GapRateLimiter.StreamCache
      implements ConnectionHandler, ConfirmationRelay.Site {
    private final Connection connection;

    /** When {@link #recordCount} started: at the connect, or at the last request to move. */
    private long countStartMillis = context.getMonotonicMillis();

    /** Present until the hello has arrived. */
    private EventLoop.@Nullable Timer helloTimer;

    private long recordCount;
    private long pendingBytes;

    private final SynchronousSenderDetector senderDetector = new SynchronousSenderDetector();
    private boolean readSuspended;
    private long refusalWindow;
    private boolean refusedAsDegraded;
    private boolean supportsQueries;
    private boolean closed;

    Session(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleMessage(ByteSlice encoded) {
      if (closed) {
        return;
      }
      SiteMessage message;
      try {
        message = SiteCodec.decodeMessage(encoded);
      } catch (MalformedDataException exception) {
        refuseConnection(RefusalCode.PROTOCOL_ERROR, String.valueOf(exception.getMessage()));
        return;
      }
      if (helloTimer == null && message instanceof DataFrame frame) {
        handleFrame(frame);
      } else if (supportsQueries && message instanceof PublicationQuery query) {
        handleQuery(query);
      } else if (helloTimer != null && message instanceof Hello hello) {
        handleHello(hello);
      } else {
        refuseConnection(
            RefusalCode.PROTOCOL_ERROR,
            "message=%s, expected %s"
                .formatted(
                    message.getClass().getSimpleName(),
                    helloTimer == null ? "DataFrame" : "Hello"));
      }
    }

    @Override
    public void handleClose() {
      closed = true;
      cancelHelloTimer();
      version2Sessions.remove(this);
      context.confirmations().cancelQuery(this);
      connectionGauge.set(--connectionCount);
    }

    /** A site that timed out would add a connection and a resend to the load. */
    @Override
    public void handleReadDelay() {
      if (version2Sessions.contains(this) && isProgressing()) {
        sendAnswer(BUSY);
      }
    }

    @Override
    public void handlePublicationAnswer(PublicationAnswer answer) {
      context
          .getMetric(
              "site_missing_records_total",
              "Queried ids that no batch had, and that their sites were told to resend.")
          .add(
              answer.missingRanges().stream()
                  .filter(range -> range.firstSequence() != IdRange.BARRIER_SEQUENCE)
                  .mapToLong(range -> Math.min(range.count(), Integer.MAX_VALUE))
                  .sum());
      sendAnswer(answer);
    }

    private void handleQuery(PublicationQuery query) {
      List<IdRange> ownRanges =
          query.ranges().stream()
              .filter(range -> connection.getPrincipal().maySendForSite(range.siteId()))
              .toList();
      context.confirmations().submitQuery(this, new PublicationQuery(query.queryId(), ownRanges));
    }

    private void handleHello(Hello hello) {
      cancelHelloTimer();
      int version = hello.version();
      if (version < SiteMessage.VERSION || version > SiteMessage.LATEST_VERSION) {
        refuseConnection(
            RefusalCode.UNSUPPORTED_VERSION,
            "protocol version=%d must be between %d and %d"
                .formatted(version, SiteMessage.VERSION, SiteMessage.LATEST_VERSION));
        return;
      }
      if (version > SiteMessage.VERSION
          && (redirector.getRefusalWindow() != 0 || receiver.findRefusalReason().isPresent())) {
        sendAnswer(UNFIT_AS_HOME);
      }
      supportsQueries = version > SiteMessage.CLUSTER_ID_VERSION;
      sendAnswer(
          new Welcome(
              version,
              SiteMessage.MAX_FRAME_RECORDS,
              Audience.SITES.getMaxMessageBytes(),
              (int) receiver.getCommitTimer().getMaxIntervalMillis(),
              describeFields(version),
              context.cluster().clusterId()));
      if (version > SiteMessage.VERSION) {
        version2Sessions.add(this);
        connection.sendMessage(encodedWorkerList);
      }
    }

    private void handleFrame(DataFrame frame) {
      long requestId = frame.requestId();
      if (requestId == SiteMessage.CONNECTION_REQUEST_ID) {
        refuseConnection(RefusalCode.PROTOCOL_ERROR, "request_id must not be 0");
        return;
      }
      if (!connection.getPrincipal().maySendForSite(frame.siteId())) {
        refuseRequest(
            requestId,
            RefusalCode.FORBIDDEN_SITE,
            "the credential does not cover site_id=" + frame.siteId());
        return;
      }
      ValidFrame validFrame;
      try {
        validFrame =
            getValidator()
                .validateFrame(
                    frame.siteId(),
                    frame.streamId(),
                    frame.firstSequence(),
                    frame.recordCount(),
                    frame.body());
      } catch (MalformedDataException exception) {
        if (context.schemas().isCurrent()) {
          refuseRequest(
              requestId, RefusalCode.INVALID_FRAME, String.valueOf(exception.getMessage()));
        } else {
          deferRequest(requestId, Deferral.SCHEMA_UNCONFIRMED);
        }
        return;
      }
      if (isRefusedAsDegraded(frame.siteId())) {
        deferRequest(requestId, DEGRADED);
        return;
      }
      recordCount += frame.recordCount();
      String preferredReceiver =
          redirector.steerFrame(frame.recordCount(), recordCount, countStartMillis);
      if (preferredReceiver.isEmpty()) {
        submitFrame(requestId, validFrame);
      } else {
        // The site may go on sending here until the other receiver has welcomed it.
        countStartMillis = context.getMonotonicMillis();
        recordCount = 0;
        sendAnswer(
            new RetryLater(
                requestId, 0, true, preferredReceiver, "another receiver has less input"));
      }
    }

    /** The connection's first frame in each window decides for all its frames. */
    private boolean isRefusedAsDegraded(long siteId) {
      long window = redirector.getRefusalWindow();
      if (window != refusalWindow) {
        refusalWindow = window;
        refusedAsDegraded = window != 0 && redirector.refuseConnection(siteId);
      }
      return refusedAsDegraded;
    }

    private void submitFrame(long requestId, ValidFrame frame) {
      int chargedBytes = frame.getChargedBytes();
      Deferral deferral =
          receiver.submitFrame(
              frame, this, durable -> answerFrame(requestId, chargedBytes, durable));
      if (deferral != null) {
        deferRequest(requestId, deferral);
        return;
      }
      detectSynchronousSender();
      busyConnectionCount += pendingBytes == 0 ? 1 : 0;
      pendingBytes += chargedBytes;
      readWindow.recordFrame(chargedBytes);
      if (!readSuspended && pendingBytes > getMemoryShareBytes()) {
        readSuspended = true;
        suspensionCount.increment();
        connection.setReadEnabled(false);
      }
    }

    private void detectSynchronousSender() {
      CommitTimer timer = receiver.getCommitTimer();
      if (senderDetector.recordFrame(context.getMonotonicMillis(), timer.getMaxIntervalMillis())) {
        timer.recordSynchronousSender();
      }
    }

    private void answerFrame(long requestId, int chargedBytes, boolean durable) {
      long answerMillis = context.getMonotonicMillis();
      senderDetector.recordAnswer(answerMillis);
      pendingBytes -= chargedBytes;
      readWindow.recordAnswer(chargedBytes, durable, answerMillis);
      busyConnectionCount -= pendingBytes == 0 ? 1 : 0;
      if (durable) {
        lastAcknowledgementMillis = answerMillis;
        sendAnswer(new Acknowledgement(requestId));
      } else {
        deferRequest(requestId, Deferral.TIMED_OUT);
      }
      if (readSuspended && !closed && pendingBytes <= getMemoryShareBytes()) {
        readSuspended = false;
        connection.setReadEnabled(true);
      }
    }

    private void deferRequest(long requestId, Deferral deferral) {
      if (deferral.limitsOneSite() && version2Sessions.contains(this)) {
        sendAnswer(new SiteLimited(requestId, deferral.delayMillis(), deferral.reason()));
        return;
      }
      sendAnswer(
          new RetryLater(
              requestId, deferral.delayMillis(), deferral.switchReceiver(), "", deferral.reason()));
    }

    private void refuseRequest(long requestId, RefusalCode code, String reason) {
      refusalCount.increment();
      sendAnswer(new Refusal(requestId, code, reason));
    }

    private void refuseConnection(RefusalCode code, String reason) {
      refuseRequest(SiteMessage.CONNECTION_REQUEST_ID, code, reason);
      closed = true;
      connection.close();
    }

    private void sendAnswer(SiteMessage answer) {
      if (closed) {
        return;
      }
      connection.sendMessage(SiteCodec.encodeMessage(answer));
      if (connection.getQueuedBytes() > MAX_QUEUED_ANSWER_BYTES) {
        dropConnection();
      }
    }

    private void dropConnection() {
      droppedConnectionCount.increment();
      closed = true;
      connection.close();
    }

    private void startHelloTimer() {
      helloTimer = context.getEventLoop().schedule(Timeouts.LOSS_MILLIS, this::dropConnection);
    }

    private void cancelHelloTimer() {
      if (helloTimer != null) {
        helloTimer.cancel();
        helloTimer = null;
      }
    }
  }
}
