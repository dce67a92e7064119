package io.tallystream.runtime;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** A node's metrics. Thread-safe. Exporters add the prefix {@code tallystream_}. */
public final class Metrics {
  /** One value. A name that ends in {@code _total} is a counter, and any other a gauge. */
  public record Metric(String name, String help, AtomicLong value) {
    public void increment() {
      value.incrementAndGet();
    }

    public void add(long amount) {
      value.addAndGet(amount);
    }

    public void set(long newValue) {
      value.set(newValue);
    }
  }

  /** A gauge with one series for each value of the label {@code labelName}. */
  public record LabelledGauge(
      String name, String help, String labelName, Map<String, Long> valuesByLabel) {}

  private final Map<String, Metric> metricsByName = new ConcurrentSkipListMap<>();
  private final Map<String, LabelledGauge> labelledGaugesByName = new ConcurrentSkipListMap<>();
  private final Map<String, LatencyHistogram> histogramsByName = new ConcurrentSkipListMap<>();

  /** Returns the metric {@code name}, creating it at 0 on first use. */
  public Metric getMetric(String name, String help) {
    return metricsByName.computeIfAbsent(name, key -> new Metric(key, help, new AtomicLong()));
  }

  /** Returns the counters and the gauges without labels, ordered by name. */
  public Collection<Metric> listMetrics() {
    return Collections.unmodifiableCollection(metricsByName.values());
  }

  /** Replaces all series of the gauge's name. The caller must not modify its map afterwards. */
  public void setLabelledGauge(LabelledGauge gauge) {
    labelledGaugesByName.put(gauge.name(), gauge);
  }

  public Collection<LabelledGauge> listLabelledGauges() {
    return Collections.unmodifiableCollection(labelledGaugesByName.values());
  }

  /**
   * Returns the histogram {@code name}, which ends in {@code _millis}, creating it on first use.
   */
  public LatencyHistogram getHistogram(String name, String help) {
    return histogramsByName.computeIfAbsent(name, key -> new LatencyHistogram(key, help));
  }

  public Collection<LatencyHistogram> listHistograms() {
    return Collections.unmodifiableCollection(histogramsByName.values());
  }
}
