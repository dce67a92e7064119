package io.tallystream.cluster.monitor;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.ProcessFiles;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.MetricsResponse;
import io.tallystream.runtime.Metrics;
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
                    HttpResponse.createText(200, CONTENT_TYPE, formatMetrics(metrics))));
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

  /** Returns {@code metrics} and those of this process in the Prometheus text format. */
  public static String formatMetrics(Metrics metrics) {
    StringBuilder text = new StringBuilder();
    for (Metrics.Metric metric : metrics.listMetrics()) {
      appendMetric(text, "tallystream_" + metric.name(), metric.help(), metric.value().get());
    }
    ProcessHandle.Info process = ProcessHandle.current().info();
    process
        .totalCpuDuration()
        .ifPresent(
            time ->
                appendMetric(
                    text,
                    "process_cpu_millis_total",
                    "User and system CPU time.",
                    time.toMillis()));
    process
        .startInstant()
        .ifPresent(
            time ->
                appendMetric(
                    text,
                    "process_start_time_millis",
                    "Start time since the Unix epoch.",
                    time.toEpochMilli()));
    appendMetric(
        text,
        "tallystream_storage_written_bytes_total",
        "Bytes that this process sent to storage.",
        ProcessFiles.readValue(ProcessHandle.current(), "io", "write_bytes:"));
    Runtime runtime = Runtime.getRuntime();
    appendMetric(
        text,
        "jvm_heap_used_bytes",
        "Used heap, garbage included.",
        runtime.totalMemory() - runtime.freeMemory());
    appendMetric(text, "jvm_heap_max_bytes", "Limit on the heap.", runtime.maxMemory());
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    appendMetric(text, "jvm_gc_pause_millis_total", "Garbage collection time.", collectionMillis);
    return text.toString();
  }

  /**
   * Metrics are integers; Prometheus expects base units, so milliseconds and percent are scaled.
   */
  private static void appendMetric(StringBuilder text, String name, String help, long value) {
    int scale = name.contains("_millis") ? 3 : name.endsWith("_percent") ? 2 : 0;
    String exportedName = name.replace("_millis", "_seconds").replace("_percent", "_ratio");
    text.append("# HELP ").append(exportedName).append(' ').append(help);
    text.append("\n# TYPE ")
        .append(exportedName)
        .append(name.endsWith("_total") ? " counter" : " gauge");
    text.append('\n')
        .append(exportedName)
        .append(' ')
        .append(BigDecimal.valueOf(value, scale).toPlainString())
        .append('\n');
  }
}
