package io.tallystream.cluster.monitor;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tallystream.cluster.node.NodeContext;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.MetricsResponse;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.http.Access;
import io.tallystream.runtime.http.HttpResponse;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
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
                        200, CONTENT_TYPE, formatMetrics(metrics) + formatProcessMetrics())));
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

  static String formatMetrics(Metrics metrics) {
    StringBuilder text = new StringBuilder();
    for (Metrics.Metric metric : metrics.listMetrics()) {
      text.append(
          formatMetric("tallystream_" + metric.name(), metric.help(), metric.value().get()));
    }
    return text.toString();
  }

  private static String formatProcessMetrics() {
    UnixOperatingSystemMXBean system =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    Runtime runtime = Runtime.getRuntime();
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return formatMetric(
            "process_cpu_millis_total",
            "User and system CPU time.",
            system.getProcessCpuTime() / 1_000_000)
        + formatMetric(
            "process_start_time_millis",
            "Start time since the Unix epoch.",
            ManagementFactory.getRuntimeMXBean().getStartTime())
        + formatMetric(
            "process_open_fds", "Open file descriptors.", system.getOpenFileDescriptorCount())
        + formatMetric(
            "process_max_fds",
            "Limit on open file descriptors.",
            system.getMaxFileDescriptorCount())
        + formatMetric(
            "jvm_heap_used_bytes",
            "Used heap, garbage included.",
            runtime.totalMemory() - runtime.freeMemory())
        + formatMetric("jvm_heap_max_bytes", "Limit on the heap.", runtime.maxMemory())
        + formatMetric("jvm_gc_pause_millis_total", "Garbage collection time.", collectionMillis);
  }

  /**
   * Metrics are integers; Prometheus expects base units, so milliseconds and percent are scaled.
   */
  private static String formatMetric(String name, String help, long value) {
    int scale = name.contains("_millis") ? 3 : name.endsWith("_percent") ? 2 : 0;
    return "# HELP %1$s %2$s\n# TYPE %1$s %3$s\n%1$s %4$s\n"
        .formatted(
            name.replace("_millis", "_seconds").replace("_percent", "_ratio"),
            help.replace("\\", "\\\\").replace("\n", "\\n"),
            name.endsWith("_total") ? "counter" : "gauge",
            BigDecimal.valueOf(value, scale).toPlainString());
  }
}
