package io.tallystream.cluster.monitor;

import io.tallystream.cluster.process.ProcessFiles;
import io.tallystream.runtime.Metrics;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collection;

/** Reads the resource usage of this process. */
final class ProcessMetrics {
  private ProcessMetrics() {}

  /** The returned names need no prefix. */
  static Collection<Metrics.Metric> readMetrics() {
    Metrics metrics = new Metrics();
    ProcessHandle.Info process = ProcessHandle.current().info();
    process
        .totalCpuDuration()
        .ifPresent(
            time ->
                metrics
                    .getMetric("process_cpu_millis_total", "User and system CPU time.")
                    .set(time.toMillis()));
    process
        .startInstant()
        .ifPresent(
            time ->
                metrics
                    .getMetric("process_start_time_millis", "Start time since the Unix epoch.")
                    .set(time.toEpochMilli()));
    metrics
        .getMetric(
            "tallystream_storage_written_bytes_total", "Bytes that this process sent to storage.")
        .set(ProcessFiles.readValue(ProcessHandle.current(), "io", "write_bytes:"));
    Runtime runtime = Runtime.getRuntime();
    metrics
        .getMetric("jvm_heap_used_bytes", "Used heap, garbage included.")
        .set(runtime.totalMemory() - runtime.freeMemory());
    metrics.getMetric("jvm_heap_max_bytes", "Limit on the heap.").set(runtime.maxMemory());
    metrics
        .getMetric("jvm_gc_pause_millis_total", "Garbage collection time.")
        .set(
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    return metrics.listMetrics();
  }
}
