package io.tallystream.cluster.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.LatencyHistogram;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Metrics.LabelledGauge;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PrometheusFormatterTest {
  private final Metrics metrics = new Metrics();

  private List<String> formatLines() {
    return PrometheusFormatter.formatMetrics(metrics).lines().toList();
  }

  @Test
  void exportsCountersAndGaugesInBaseUnits() {
    metrics.getMetric("wait_millis_total", "Wait.").set(1_500);
    metrics.getMetric("usage_percent", "Usage.").set(25);

    assertThat(formatLines())
        .contains(
            "# TYPE tallystream_wait_seconds_total counter",
            "tallystream_wait_seconds_total 1.5",
            "# TYPE tallystream_usage_ratio gauge",
            "tallystream_usage_ratio 0.25",
            "# TYPE process_cpu_seconds_total counter");
  }

  @Test
  void exportsAGaugeAndACounterWithTheSameBaseName() {
    metrics.getMetric("connections", "Open.").set(2);
    metrics.getMetric("connections_total", "Accepted.").set(3);

    assertThat(formatLines())
        .contains("tallystream_connections 2.0", "tallystream_connections_total 3.0");
  }

  @Test
  void escapesLabelsAndRemovesReplacedSeries() {
    metrics.setLabelledGauge(new LabelledGauge("workers", "Workers.", "domain", Map.of("old", 1L)));
    metrics.setLabelledGauge(
        new LabelledGauge("workers", "Workers.", "domain", Map.of("a\"}\nb", 2L)));

    assertThat(formatLines())
        .filteredOn(line -> line.startsWith("tallystream_workers"))
        .containsExactly("tallystream_workers{domain=\"a\\\"}\\nb\"} 2.0");
  }

  @Test
  void distributesLatenciesOverCumulativeBuckets() {
    LatencyHistogram histogram = metrics.getHistogram("delay_millis", "Delay.");
    histogram.addLatencies(10, 50, 400);
    histogram.addLatencies(100, 100, 10);
    histogram.addLatencies(400_000, 400_000, 1);

    assertThat(formatLines())
        .contains(
            "tallystream_delay_seconds_bucket{le=\"0.01\"} 0",
            "tallystream_delay_seconds_bucket{le=\"0.02\"} 100",
            "tallystream_delay_seconds_bucket{le=\"0.05\"} 400",
            "tallystream_delay_seconds_bucket{le=\"0.08\"} 400",
            "tallystream_delay_seconds_bucket{le=\"0.1\"} 410",
            "tallystream_delay_seconds_bucket{le=\"+Inf\"} 411",
            "tallystream_delay_seconds_sum 413.0");
  }
}
