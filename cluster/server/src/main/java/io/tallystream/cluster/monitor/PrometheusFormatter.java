package io.tallystream.cluster.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.partitioningBy;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tallystream.runtime.LatencyHistogram;
import io.tallystream.runtime.Metrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * Converts {@link Metrics} to the Prometheus client's model. Only this class uses the client, so a
 * node loads it at its first scrape; see journal/prometheus-metrics.md.
 */
public final class PrometheusFormatter {
  private static final String PREFIX = "tallystream_";

  private PrometheusFormatter() {}

  /** Returns {@code metrics} and those of this process in the Prometheus text format. */
  public static String formatMetrics(Metrics metrics) {
    List<MetricSnapshot> snapshots = new ArrayList<>();
    metrics.listMetrics().forEach(metric -> snapshots.add(convertMetric(PREFIX, metric)));
    metrics.listLabelledGauges().forEach(gauge -> snapshots.add(convertGauge(gauge)));
    metrics.listHistograms().forEach(histogram -> snapshots.add(convertHistogram(histogram)));
    ProcessMetrics.readMetrics().forEach(metric -> snapshots.add(convertMetric("", metric)));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      // One MetricSnapshots cannot hold a gauge x and a counter x_total, which the format allows.
      for (List<MetricSnapshot> group :
          snapshots.stream().collect(partitioningBy(CounterSnapshot.class::isInstance)).values()) {
        PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(group));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString(UTF_8);
  }

  private static MetricSnapshot convertMetric(String prefix, Metrics.Metric metric) {
    String name = prefix + convertName(metric.name());
    double value = metric.value().get() / getUnitDivisor(metric.name());
    return name.endsWith("_total")
        ? CounterSnapshot.builder()
            .name(name)
            .help(metric.help())
            .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
            .build()
        : GaugeSnapshot.builder()
            .name(name)
            .help(metric.help())
            .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
            .build();
  }

  private static MetricSnapshot convertGauge(Metrics.LabelledGauge gauge) {
    GaugeSnapshot.Builder snapshot =
        GaugeSnapshot.builder().name(PREFIX + convertName(gauge.name())).help(gauge.help());
    gauge
        .valuesByLabel()
        .forEach(
            (label, value) ->
                snapshot.dataPoint(
                    GaugeDataPointSnapshot.builder()
                        .labels(Labels.of(gauge.labelName(), label))
                        .value(value / getUnitDivisor(gauge.name()))
                        .build()));
    return snapshot.build();
  }

  private static MetricSnapshot convertHistogram(LatencyHistogram histogram) {
    double divisor = getUnitDivisor(histogram.getName());
    double[] upperBounds =
        DoubleStream.concat(
                LatencyHistogram.UPPER_BOUNDS_MILLIS.stream().mapToDouble(bound -> bound / divisor),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    LatencyHistogram.Snapshot values = histogram.takeSnapshot();
    return HistogramSnapshot.builder()
        .name(PREFIX + convertName(histogram.getName()))
        .help(histogram.getHelp())
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, values.counts()))
                .sum(values.sumMillis() / divisor)
                .build())
        .build();
  }

  /** Metrics are integers, and Prometheus expects base units. */
  private static String convertName(String name) {
    return name.replace("_millis", "_seconds").replace("_percent", "_ratio");
  }

  private static double getUnitDivisor(String name) {
    return name.contains("_millis") ? 1_000 : name.endsWith("_percent") ? 100 : 1;
  }
}
