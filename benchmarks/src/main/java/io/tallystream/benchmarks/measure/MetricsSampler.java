package io.tallystream.benchmarks.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.benchmarks.check.LedgerClient;
import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.benchmarks.system.Directories;
import io.tallystream.benchmarks.traffic.SendSchedule;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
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
  private static final int TIMEOUT_MILLIS = 1000;

  /**
   * In a larger cluster the workers are read only between phases, since each read costs them CPU.
   */
  private static final int MAX_POLLED_NODES = 50;

  private static final Pattern SAMPLE_LINE =
      Pattern.compile("^(?:tallystream_)?(\\w+)(\\{.*})? (\\S+)$", Pattern.MULTILINE);

  private final ClusterUnderTest cluster;
  private final ProcessSampler processes;
  private final Pattern timelineNames;
  private final @Nullable Path timelineFile;
  private final Map<String, Double> lastCountsByNodeAndSeries = new HashMap<>();
  private final Map<String, Double> counterTotals = new TreeMap<>();
  private final List<Map<String, Double>> increasesByPhase = new ArrayList<>();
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

  /** Samples at intervals and at each phase boundary, until interrupted. */
  public void runSampling(TrafficModel model, RunClock clock)
      throws IOException, InterruptedException {
    SendSchedule schedule = model.getSchedule();
    long intervalMillis =
        Math.max(MIN_INTERVAL_MILLIS, model.getLastEventMillis() / MAX_TIMELINE_POINTS);
    int nextPhase = 0;
    for (long timeMillis = intervalMillis; ; timeMillis += intervalMillis) {
      while (nextPhase <= schedule.getPhaseCount()
          && schedule.getPhaseStartMillis(nextPhase) <= timeMillis) {
        clock.sleepUntil(schedule.getPhaseStartMillis(nextPhase++));
        startPhase();
      }
      clock.sleepUntil(timeMillis);
      sampleNodes(timeMillis, cluster.getSpec().nodes().size() <= MAX_POLLED_NODES);
    }
  }

  /** Returns how much a counter of the nodes of {@code role} grew during a phase. */
  public synchronized double getIncrease(int phaseIndex, Role role, String name) {
    return phaseIndex >= increasesByPhase.size()
        ? 0
        : increasesByPhase.get(phaseIndex).getOrDefault(role + " " + name, 0.0);
  }

  private synchronized void startPhase() {
    readMetrics(cluster.getSpec().nodes(), new HashMap<>());
    increasesByPhase.add(new HashMap<>());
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
    }
    readMetrics(
        cluster.getSpec().nodes().stream()
            .filter(node -> includeWorkers || node.role() != Role.WORKER)
            .toList(),
        point);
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
    Map<String, Long> totals = new TreeMap<>();
    counterTotals.forEach((name, total) -> totals.put(name, Math.round(total)));
    return totals;
  }

  public synchronized List<Map<String, Long>> getTimeline() {
    return List.copyOf(timeline);
  }

  private void readMetrics(List<NodeSpec> nodes, Map<String, Long> point) {
    List<String> texts = nodes.parallelStream().map(this::fetchMetrics).toList();
    for (int index = 0; index < nodes.size(); index++) {
      parseMetrics(nodes.get(index), texts.get(index), point);
    }
  }

  private String fetchMetrics(NodeSpec node) {
    try (InputStream body =
        LedgerClient.openBody(
            cluster.getReaderTls(), node.getHttpEndpoint(), "/metrics", TIMEOUT_MILLIS)) {
      return new String(body.readAllBytes(), UTF_8);
    } catch (IOException stoppedOrPaused) {
      return "";
    }
  }

  private void parseMetrics(NodeSpec node, String text, Map<String, Long> point) {
    for (Matcher line = SAMPLE_LINE.matcher(text); line.find(); ) {
      String name = line.group(1);
      double value = Double.parseDouble(line.group(3).replace("Inf", "Infinity"));
      if (name.endsWith("_total")) {
        Double last =
            lastCountsByNodeAndSeries.put(node.name() + " " + name + line.group(2), value);
        double increase = last == null || value < last ? value : value - last;
        if (increase > 0) {
          counterTotals.merge(name, increase, Double::sum);
        }
        if (!increasesByPhase.isEmpty()) {
          increasesByPhase
              .get(increasesByPhase.size() - 1)
              .merge(node.role() + " " + name, increase, Double::sum);
        }
      }
      if (timelineNames.matcher(name).find()) {
        point.merge(ClusterConfig.formatRole(node.role()) + "_" + name, (long) value, Math::max);
      }
    }
  }
}
