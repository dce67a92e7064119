package io.tallystream.cluster.monitor;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.status.ClusterStatus;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.MetricsRequest;
import io.tallystream.protocol.proto.ReportRequest;
import io.tallystream.protocol.proto.ReportResponse;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.TaskExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Samples a coordinator's status and serves it: {@code GET /v1/status} is this node's report, and
 * {@code GET /v1/leader/status} is the leader's, or this node's while no leader answers. Runs on
 * the main event loop.
 */
public final class CoordinatorMonitor {
  private static final long SAMPLE_INTERVAL_MILLIS = 1000;
  private static final long FORWARD_TIMEOUT_MILLIS = 800;
  private static final int MAX_PENDING_REQUESTS = 64;

  private final NodeContext context;
  private final Coordinator coordinator;
  private final EventLoop loop;
  private final Messenger messenger;
  private final TaskExecutor serializer;
  private final SampleHistory history;
  private final LeaderGauges gauges;
  private final LedgerNodeMetrics ledgerMetrics = new LedgerNodeMetrics();
  private final Map<Long, Consumer<String>> forwardedRequests = new HashMap<>();
  private long requestNumber;
  private int pendingRequestCount;

  private CoordinatorMonitor(NodeContext context, Coordinator coordinator) {
    this.context = context;
    this.coordinator = coordinator;
    loop = context.environment().getEventLoop();
    messenger = context.messenger();
    serializer = context.environment().createSerialExecutor("monitor");
    history = new SampleHistory();
    gauges = new LeaderGauges(context.environment().getMetrics());
  }

  public static void start(NodeContext context, Coordinator coordinator) {
    new CoordinatorMonitor(context, coordinator).startServing();
  }

  private void startServing() {
    addRoute("/v1/status", this::formatReport);
    addRoute("/v1/leader/status", this::fetchLeaderReport);
    messenger.setHandler(
        Envelope.BodyCase.METRICS_RESPONSE,
        (sender, envelope) ->
            ledgerMetrics.recordResponse(sender, envelope.getMetricsResponse().getValuesMap()));
    messenger.setHandler(
        Envelope.BodyCase.REPORT_REQUEST,
        (sender, envelope) -> answerFollower(sender, envelope.getReportRequest()));
    messenger.setHandler(
        Envelope.BodyCase.REPORT_RESPONSE,
        (sender, envelope) -> {
          ReportResponse response = envelope.getReportResponse();
          takeForwardedRequest(response.getRequestNumber())
              .ifPresent(onReport -> onReport.accept(response.getJson()));
        });
    sampleStatus();
    loop.scheduleRepeating(SAMPLE_INTERVAL_MILLIS, this::sampleStatus);
    // Loads the JSON library now, so that the first status request does not time out.
    formatReport(json -> {});
  }

  private void addRoute(String path, Consumer<Consumer<String>> reportSource) {
    context
        .routes()
        .addRoute(
            "GET",
            path,
            Access.MONITOR,
            HttpHandler.runOnLoop(
                loop,
                (request, responder) -> answerRequest(reportSource, responder::sendResponse)));
  }

  private void answerRequest(
      Consumer<Consumer<String>> reportSource, Consumer<HttpResponse> onResponse) {
    if (pendingRequestCount >= MAX_PENDING_REQUESTS) {
      onResponse.accept(HttpResponse.createUnavailable("too many status requests are pending"));
      return;
    }
    reportSource.accept(
        json -> {
          pendingRequestCount--;
          onResponse.accept(HttpResponse.createJson(200, json));
        });
    pendingRequestCount++; // Last, so that a failed request does not stay counted.
  }

  private void sampleStatus() {
    ClusterStatus status = coordinator.getStatus();
    long timeMillis = context.environment().getWallClockMillis();
    ledgerMetrics.retainNodes(messenger.listLedgerNodes().stream().map(NodeSpec::name).toList());
    gauges.updateGauges(status, ledgerMetrics.listUnreachableNodes().isEmpty(), timeMillis);
    if (status.leaderStatus().isPresent()) {
      history.addSample(timeMillis, status.leaderStatus().get());
      for (NodeSpec shard : messenger.listLedgerNodes()) {
        ledgerMetrics.recordRequest(shard.name());
        messenger.sendMessage(
            shard.name(), Envelope.newBuilder().setMetricsRequest(MetricsRequest.newBuilder()));
      }
    }
  }

  private void fetchLeaderReport(Consumer<String> onReport) {
    Optional<String> leader = coordinator.getStatus().log().leader();
    if (leader.isEmpty() || leader.get().equals(context.node().name())) {
      formatReport(onReport);
      return;
    }
    long number = ++requestNumber;
    forwardedRequests.put(number, onReport);
    messenger.sendMessage(
        leader.get(),
        Envelope.newBuilder()
            .setReportRequest(ReportRequest.newBuilder().setRequestNumber(number)));
    loop.schedule(
        FORWARD_TIMEOUT_MILLIS, () -> takeForwardedRequest(number).ifPresent(this::formatReport));
  }

  private Optional<Consumer<String>> takeForwardedRequest(long number) {
    return Optional.ofNullable(forwardedRequests.remove(number));
  }

  private void answerFollower(String follower, ReportRequest request) {
    formatReport(
        json -> {
          ReportResponse.Builder response =
              ReportResponse.newBuilder()
                  .setRequestNumber(request.getRequestNumber())
                  .setJson(json);
          messenger.sendMessage(
              follower, Priority.QUERY, Envelope.newBuilder().setReportResponse(response).build());
        });
  }

  private void formatReport(Consumer<String> onReport) {
    ClusterStatus status = coordinator.getStatus();
    ClusterSpec spec = context.config().spec();
    boolean leading = status.leaderStatus().isPresent();

    CoordinatorReport report =
        new CoordinatorReport(
            spec.clusterId(),
            context.node().name(),
            context.environment().getWallClockMillis(),
            context.config().job().name(),
            spec.partitionCount(),
            spec.batchIntervalMillis(),
            status.log(),
            status.plannedBatch(),
            status.releasedBatch(),
            status.leaderStatus(),
            leading ? history.listSamples() : List.of(),
            MetricsExporter.readValues(context.environment().getMetrics()),
            leading ? ledgerMetrics.sumValues() : Map.of(),
            leading ? ledgerMetrics.listUnreachableNodes() : List.of(),
            coordinator.getTime().findTimeStatus(),
            DashboardData.collectData(context, status.leaderStatus(), history));
    serializer.submitTask(() -> Json.formatJson(report), onReport);
  }
}
