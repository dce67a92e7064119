package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.PublicationAnswer;
import io.tallystream.protocol.site.SiteMessage.PublicationQuery;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.protocol.site.SiteMessage.WorkerList;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A receiver whose answers and their delay a test controls. */
final class FakeReceiver {
  static final Schema SCHEMA =
      Schema.of(Field.ofDigits("subscriber_id"), Field.ofInteger("volume", 0, 1000));

  final List<DataFrame> frames = new CopyOnWriteArrayList<>();
  volatile Function<DataFrame, SiteMessage> responder = FakeReceiver::acknowledgeFrame;
  final AtomicInteger connectionCount = new AtomicInteger();
  final List<PublicationQuery> queries = new CopyOnWriteArrayList<>();
  volatile boolean answersQueries = true;

  /** Those of the next answer. */
  volatile List<IdRange> missingRanges = List.of();

  volatile long lossMarker;
  volatile long answerDelayMillis;
  volatile List<Endpoint> workers = List.of();

  /** Differs from the listening endpoint if that stands for a load balancer. */
  Endpoint ownEndpoint;

  /** The time that each hello takes. They are served one at a time. */
  long handshakeMillis;

  int maxVersion = SiteMessage.LATEST_VERSION;
  String clusterId = "billing";
  int helloCount;

  /** Sent at once in reply to each frame, before its answer, if not null. */
  SiteMessage notice;

  /** Sent before each welcome, if not null. */
  SiteMessage helloNotice;

  private long busyUntilMillis;

  static SiteMessage acknowledgeFrame(DataFrame frame) {
    return new Acknowledgement(frame.requestId());
  }

  void listen(NodeEnvironment environment, Endpoint endpoint) {
    busyUntilMillis = Long.MIN_VALUE;
    environment
        .getNetwork()
        .listen(
            endpoint,
            Network.Audience.SITES,
            connection -> createHandler(environment, connection, endpoint));
  }

  Endpoint listenOnFreePort(ProcessEnvironment environment) throws IOException {
    Endpoint endpoint;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      endpoint = new Endpoint(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
    return environment.callOnEventLoop(
        () -> {
          listen(environment, endpoint);
          return endpoint;
        });
  }

  private void answerHello(Connection connection, Endpoint endpoint, int version) {
    if (version > maxVersion) {
      connection.sendMessage(
          SiteCodec.encodeMessage(new Refusal(0, RefusalCode.UNSUPPORTED_VERSION, "")));
      connection.close();
      return;
    }
    if (helloNotice != null) {
      connection.sendMessage(SiteCodec.encodeMessage(helloNotice));
    }
    connection.sendMessage(
        SiteCodec.encodeMessage(
            new Welcome(version, SiteMessage.MAX_FRAME_RECORDS, 4 << 20, 0, SCHEMA, clusterId)));
    if (!workers.isEmpty()) {
      connection.sendMessage(
          SiteCodec.encodeMessage(
              new WorkerList(ownEndpoint == null ? endpoint : ownEndpoint, workers)));
    }
  }

  private ConnectionHandler createHandler(
      NodeEnvironment environment, Connection connection, Endpoint endpoint) {
    connectionCount.incrementAndGet();
    return new ConnectionHandler() {
      @Override
      public void handleMessage(ByteSlice message) {
        SiteMessage request = SiteCodec.decodeMessage(message);
        if (request instanceof DataFrame frame) {
          frames.add(frame);
          if (notice != null) {
            connection.sendMessage(SiteCodec.encodeMessage(notice));
          }
          ByteSlice answer = SiteCodec.encodeMessage(responder.apply(frame));
          environment
              .getEventLoop()
              .schedule(answerDelayMillis, () -> connection.sendMessage(answer));
        } else if (request instanceof PublicationQuery query
            && query.queryId() == LossProbe.MARKER_QUERY_ID) {
          List<IdRange> ranges =
              lossMarker == 0
                  ? List.of()
                  : List.of(LossProbe.createAnswer(LossProbe.createProbe(0), lossMarker));
          connection.sendMessage(
              SiteCodec.encodeMessage(new PublicationAnswer(query.queryId(), ranges)));
        } else if (request instanceof PublicationQuery query) {
          queries.add(
              new PublicationQuery(
                  query.queryId(),
                  query.ranges().stream().filter(range -> !LossProbe.isProbe(range)).toList()));
          if (answersQueries) {
            List<IdRange> answeredRanges = new ArrayList<>(missingRanges);
            query.ranges().stream()
                .filter(LossProbe::isProbe)
                .forEach(probe -> answeredRanges.add(LossProbe.createAnswer(probe, lossMarker)));
            connection.sendMessage(
                SiteCodec.encodeMessage(new PublicationAnswer(query.queryId(), answeredRanges)));
            missingRanges = List.of();
          }
        } else {
          helloCount++;
          long nowMillis = environment.getEventLoop().getMonotonicMillis();
          busyUntilMillis = Math.max(nowMillis, busyUntilMillis) + handshakeMillis;
          environment
              .getEventLoop()
              .schedule(
                  busyUntilMillis - nowMillis,
                  () -> answerHello(connection, endpoint, ((SiteMessage.Hello) request).version()));
        }
      }

      @Override
      public void handleClose() {
        connectionCount.decrementAndGet();
      }
    };
  }
}
