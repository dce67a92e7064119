package io.tallystream.benchmarks.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.benchmarks.check.LedgerClient;
import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.benchmarks.system.Directories;
import io.tallystream.cluster.Json;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Samples the nodes' metrics and disk use: counters are summed, and chosen gauges form a timeline.
 */
public final class MetricsSampler {
  private static final long MIN_INTERVAL_MILLIS = 5000;
  private static final long MAX_TIMELINE_POINTS = 240;
  private static final int TIMEOUT_MILLIS = 300;

  /** In a larger cluster the workers are read only at the end, since each read costs them CPU. */
  private static final int MAX_POLLED_NODES = 50;

  private static final Pattern SAMPLE_LINE =
      Pattern.compile("^tallystream_(\\w+)(\\{.*})? (\\S+)$", Pattern.MULTILINE);

  private final ClusterUnderTest cluster;
  private final ProcessSampler processes;
  private final Pattern timelineNames;
  private final @Nullable Path timelineFile;
  private final Map<String, Long> lastCountsByNodeAndSeries = new HashMap<>();
  private final Map<String, Long> counterTotals = new TreeMap<>();
  private final List<Map<String, Long>> timeline = new ArrayList<>();

  public MetricsSampler(
      ClusterUnderTest cluster,
      ProcessSampler processes,
      Pattern timelineNames,
      @Nullable Path timelineFile) {
    this.cluster = cluster;
    this.processes = processes;
    this.timelineNames = timelineNames;
    this.timelineFile = timelineFile;
  }

  /** Samples until interrupted. */
  public void runSampling(RunClock clock, long runMillis) throws IOException, InterruptedException {
    long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, runMillis / MAX_TIMELINE_POINTS);
    for (long timeMillis = intervalMillis; ; timeMillis += intervalMillis) {
      clock.sleepUntil(timeMillis);
      sampleNodes(timeMillis, cluster.getSpec().nodes().size() <= MAX_POLLED_NODES);
    }
  }

  /**
   * Adds a point to the timeline, with each role's resource use and its maximum of each chosen
   * metric.
   */
  public synchronized void sampleNodes(long timeMillis, boolean includeWorkers) throws IOException {
    Map<String, Long> point = new LinkedHashMap<>();
    point.put("at_s", timeMillis / 1000);
    for (NodeSpec node : cluster.getSpec().nodes()) {
      String role = ClusterConfig.formatRole(node.role());
      processes
          .readResources(node)
          .forEach((name, value) -> point.merge(role + "_" + name, value, Long::sum));
      if (cluster.findLocalCluster().isPresent()) {
        long diskBytes =
            Directories.listFileSizes(cluster.getConfig().getDataDirectory(node.name()))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        point.merge(role + "_disk_bytes", diskBytes, Long::sum);
      }
      if (includeWorkers || node.role() != Role.WORKER) {
        readMetrics(node, point);
      }
    }
    timeline.add(point);
    if (timelineFile != null) {
      Files.writeString(
          timelineFile,
          Json.formatJson(point) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }

  /** Returns the counters that are not 0, summed over nodes and over their restarts. */
  public synchronized Map<String, Long> getCounterTotals() {
    return new TreeMap<>(counterTotals);
  }

  public synchronized List<Map<String, Long>> getTimeline() {
    return List.copyOf(timeline);
  }

  private void readMetrics(NodeSpec node, Map<String, Long> point) {
    String text;
    try (InputStream body =
        LedgerClient.openBody(
            cluster.getReaderTls(), node.getHttpEndpoint(), "/metrics", TIMEOUT_MILLIS)) {
      text = new String(body.readAllBytes(), UTF_8);
    } catch (IOException stoppedOrPaused) {
      return;
    }
    for (Matcher line = SAMPLE_LINE.matcher(text); line.find(); ) {
      String name = line.group(1);
      long value = (long) Double.parseDouble(line.group(3).replace("Inf", "Infinity"));
      if (name.endsWith("_total")) {
        Long last = lastCountsByNodeAndSeries.put(node.name() + " " + name + line.group(2), value);
        long increase = last == null || value < last ? value : value - last;
        if (increase > 0) {
          counterTotals.merge(name, increase, Long::sum);
        }
      }
      if (timelineNames.matcher(name).find()) {
        point.merge(ClusterConfig.formatRole(node.role()) + "_" + name, value, Math::max);
      }
    }
  }
}
