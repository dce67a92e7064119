package io.tallystream.runtime;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** A node's counters and gauges. Thread-safe. Exporters add the prefix {@code tallystream_}. */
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

  private final Map<String, Metric> metricsByName = new ConcurrentSkipListMap<>();

  /** Returns the metric {@code name}, creating it at 0 on first use. */
  public Metric getMetric(String name, String help) {
    return metricsByName.computeIfAbsent(name, key -> new Metric(key, help, new AtomicLong()));
  }

  /** Returns all metrics, ordered by name. */
  public Collection<Metric> listMetrics() {
    return Collections.unmodifiableCollection(metricsByName.values());
  }
}
