package io.tallystream.benchmarks.measure;

import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.benchmarks.traffic.SendSchedule;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.ProcessFiles;
import io.tallystream.protocol.config.NodeSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Sums the CPU time and disk writes of processes over the measured phases, by group: a role, the
 * feed or the checker. A process that is killed counts up to its last sample. Thread-safe.
 */
public final class ProcessSampler {
  public static final String FEED_GROUP = "feed";
  public static final String CHECKER_GROUP = "checker";

  private static final long SAMPLE_INTERVAL_MILLIS = 1000;

  private record Counters(long cpuMillis, long writtenBytes) {}

  private final ClusterUnderTest cluster;
  private final List<Long> feedPids;
  private final Map<Long, Counters> lastCountersByPid = new HashMap<>();
  private final Map<String, Long> cpuMillisByGroup = new TreeMap<>();
  private final Map<String, Long> peakRssByRole = new TreeMap<>();
  private boolean measuring;
  private long writtenBytes;
  private long peakRssBytes;

  public ProcessSampler(ClusterUnderTest cluster, List<Long> feedPids) {
    this.cluster = cluster;
    this.feedPids = feedPids;
  }

  /** Samples every second and at each phase boundary, until interrupted. */
  public void runSampling(TrafficModel model, RunClock clock) throws InterruptedException {
    SendSchedule schedule = model.getSchedule();
    long timeMillis = 0;
    int nextPhase = 0;
    while (true) {
      clock.sleepUntil(timeMillis);
      sampleAll(model.isMeasured(timeMillis));
      while (nextPhase <= schedule.getPhaseCount()
          && schedule.getPhaseStartMillis(nextPhase) <= timeMillis) {
        nextPhase++;
      }
      timeMillis += SAMPLE_INTERVAL_MILLIS;
      if (nextPhase <= schedule.getPhaseCount()) {
        timeMillis = Math.min(timeMillis, schedule.getPhaseStartMillis(nextPhase));
      }
    }
  }

  /** Accounts for the node's use since its last sample, and returns its resident bytes. */
  public synchronized long sampleNode(NodeSpec node) {
    return findProcess(node)
        .map(process -> sampleProcess(ClusterConfig.formatRole(node.role()), process))
        .orElse(0L);
  }

  public synchronized long getCpuMillis(String group) {
    return cpuMillisByGroup.getOrDefault(group, 0L);
  }

  /** Returns the bytes that the nodes wrote to storage. */
  public synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  /**
   * Returns the resident bytes, threads and file descriptors of a node that runs on this machine.
   */
  public Map<String, Long> readResources(NodeSpec node) {
    Map<String, Long> resources = new TreeMap<>();
    findProcess(node)
        .ifPresent(
            process -> {
              resources.put("rss_bytes", readRssBytes(process));
              resources.put("threads", ProcessFiles.readValue(process, "status", "Threads:"));
              String[] descriptors = ProcessFiles.getFile(process, "fd").toFile().list();
              resources.put("descriptors", descriptors == null ? 0L : descriptors.length);
            });
    return resources;
  }

  public synchronized long getPeakRssBytes() {
    return peakRssBytes;
  }

  public synchronized Map<String, Long> getPeakRssByRole() {
    return new TreeMap<>(peakRssByRole);
  }

  private synchronized void sampleAll(boolean nextIntervalMeasured) {
    Map<String, Long> rssByRole = new TreeMap<>();
    for (NodeSpec node : cluster.getSpec().nodes()) {
      rssByRole.merge(ClusterConfig.formatRole(node.role()), sampleNode(node), Long::sum);
    }
    feedPids.forEach(
        pid -> ProcessHandle.of(pid).ifPresent(feed -> sampleProcess(FEED_GROUP, feed)));
    sampleProcess(CHECKER_GROUP, ProcessHandle.current());
    rssByRole.forEach((role, bytes) -> peakRssByRole.merge(role, bytes, Math::max));
    long rssBytes = rssByRole.values().stream().mapToLong(Long::longValue).sum();
    peakRssBytes = Math.max(peakRssBytes, rssBytes);
    measuring = nextIntervalMeasured;
  }

  private long sampleProcess(String group, ProcessHandle process) {
    Counters last = lastCountersByPid.getOrDefault(process.pid(), new Counters(0, 0));
    // A process that has just exited reads as 0.
    long cpuMillis = process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
    Counters current =
        new Counters(
            Math.max(last.cpuMillis(), cpuMillis),
            Math.max(last.writtenBytes(), ProcessFiles.readValue(process, "io", "write_bytes:")));
    lastCountersByPid.put(process.pid(), current);
    if (measuring) {
      cpuMillisByGroup.merge(group, current.cpuMillis() - last.cpuMillis(), Long::sum);
      if (!group.equals(FEED_GROUP) && !group.equals(CHECKER_GROUP)) {
        writtenBytes += current.writtenBytes() - last.writtenBytes();
      }
    }
    return readRssBytes(process);
  }

  private Optional<ProcessHandle> findProcess(NodeSpec node) {
    return cluster.findLocalCluster().flatMap(local -> local.findProcess(node.name()));
  }

  private static long readRssBytes(ProcessHandle process) {
    return 1024 * ProcessFiles.readValue(process, "status", "VmRSS:");
  }
}
