package io.tallystream.cluster.monitor;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.MetricsResponse;
import io.tallystream.runtime.Metrics;
import java.util.SortedMap;
import java.util.TreeMap;

/** Exports a node's {@link Metrics} to Prometheus and to the leader's dashboard. */
public final class MetricsExporter {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private MetricsExporter() {}

  public static void start(NodeContext context) {
    Metrics metrics = context.environment().getMetrics();
    context
        .routes()
        .addRoute(
            "GET",
            "/metrics",
            Access.MONITOR,
            (request, responder) ->
                responder.sendResponse(
                    HttpResponse.createText(
                        200, CONTENT_TYPE, PrometheusFormatter.formatMetrics(metrics))));
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.METRICS_REQUEST,
            (sender, envelope) ->
                context
                    .messenger()
                    .sendMessage(
                        sender,
                        Envelope.newBuilder()
                            .setMetricsResponse(
                                MetricsResponse.newBuilder().putAllValues(readValues(metrics)))));
  }

  static SortedMap<String, Long> readValues(Metrics metrics) {
    SortedMap<String, Long> values = new TreeMap<>();
    metrics.listMetrics().forEach(metric -> values.put(metric.name(), metric.value().get()));
    return values;
  }
}
