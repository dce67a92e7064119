package io.tallystream.benchmarks;

import io.tallystream.benchmarks.feed.FeedPart;
import io.tallystream.benchmarks.feed.FeedPartLog;
import io.tallystream.benchmarks.feed.FeedProcesses;
import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.benchmarks.traffic.RunPlan;
import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.cluster.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/**
 * A feed whose parts run on several machines. The parts and the checker never communicate: each
 * derives the same plan from the workload and {@code startTime}.
 */
public record DistributedFeed(Instant startTime) {
  private static final long POLL_MILLIS = 100;

  /** The checker's view of a distributed feed: where the parts' logs will appear. */
  public record Logs(DistributedFeed feed, List<Path> files) {}

  /**
   * Sends one part of the workload to a running cluster.
   *
   * @param processCount the number of feed processes, or 0 to derive it from the traffic
   */
  public FeedPartLog sendPart(
      Workload workload, Path clusterPath, FeedPart part, int processCount, ProgressLog progress)
      throws IOException, InterruptedException {
    if (part.count() > workload.traffic().siteCount()) {
      throw new ConfigurationException(
          "parts=%d exceeds sites=%d".formatted(part.count(), workload.traffic().siteCount()));
    }
    RunPlan plan = createPlan(workload);
    checkStartIsAhead("the sites could connect");
    try (ClusterUnderTest cluster = ClusterUnderTest.openCluster(clusterPath);
        FeedProcesses feed = new FeedProcesses()) {
      progress.logMessage("Connecting the sites...");
      feed.connectSites(plan, part, cluster, processCount, "");
      RunClock clock = createClock("the sites were connected");
      progress.logMessage("Connected %.1f s before the start.".formatted(-clock.getMillis() / 1e3));
      feed.startSending(startTime.toEpochMilli());
      long nextProgressMillis = progress.intervalMillis();
      while (!feed.isFinished()) {
        Thread.sleep(POLL_MILLIS);
        if (clock.getMillis() >= nextProgressMillis) {
          nextProgressMillis += progress.intervalMillis();
          progress.logEvent(clock.getMillis(), ProgressLog.formatCounts(feed, 0));
        }
      }
      return new FeedPartLog(FeedPartLog.VERSION, plan, part, feed.listLogs());
    }
  }

  RunPlan createPlan(Workload workload) {
    long startMillis = startTime.toEpochMilli();
    List<Fault> siteFaults =
        workload.faults().stream()
            .filter(fault -> fault.action() == Fault.Action.DISCONNECT_SITES)
            .toList();
    return new RunPlan(
        workload.traffic(),
        siteFaults,
        startMillis,
        workload.traffic().getFirstEventTime(startMillis));
  }

  /** Returns the run's clock, or throws if the run has started before {@code precondition} held. */
  RunClock createClock(String precondition) {
    checkStartIsAhead(precondition);
    return new RunClock(startTime.toEpochMilli());
  }

  private void checkStartIsAhead(String precondition) {
    Instant now = Instant.now();
    if (now.isAfter(startTime)) {
      throw new ConfigurationException(
          "--start-at %s passed before %s, at %s; choose a later time"
              .formatted(startTime, precondition, now));
    }
  }
}
