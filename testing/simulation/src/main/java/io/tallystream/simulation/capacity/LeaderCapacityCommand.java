package io.tallystream.simulation.capacity;

import io.tallystream.client.ClientOptions;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.model.UsageTotalsModel;
import io.tallystream.simulation.runtime.CpuMeter;
import io.tallystream.simulation.runtime.Simulator;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Runs production nodes with default settings, and charges the coordinators' real CPU time to their
 * simulated threads. Workers, shards and the network have unlimited capacity, so only the leader
 * can make the cluster fall behind.
 */
@Command(
    name = "leader-capacity",
    showDefaultValues = true,
    description = "Measures the leader's CPU time and planning time in a simulated cluster.")
public final class LeaderCapacityCommand implements Runnable {
  private static final long BATCH_INTERVAL_MILLIS = 1_000;
  private static final int DOMAIN_COUNT = 10;
  private static final long STARTUP_TIMEOUT_MILLIS = 60_000;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Option(names = "--workers", description = "The number of workers.")
  private int workerCount = 100;

  @Option(names = "--sites", description = "The number of sites; each sends one frame a second.")
  private int siteCount = 40_000;

  @Option(names = "--partitions", description = "The number of partitions.")
  private int partitionCount = 1_000;

  @Option(names = "--warmup-seconds", description = "Simulated time under load before measuring.")
  private int warmupSeconds = 10;

  @Option(names = "--seconds", description = "Simulated time to measure.")
  private int measuredSeconds = 15;

  @Option(names = "--kill-worker", description = "Kill one worker when the measurement starts.")
  private boolean killWorker;

  @Option(names = "--help", usageHelp = true, description = "Print this help.")
  boolean helpRequested;

  @Override
  public void run() {
    SimulatedCluster cluster = startCluster();
    Simulator simulator = cluster.getSimulator();
    startFeeds(cluster);
    simulator.runFor(1_000L * warmupSeconds);
    SimulatedCluster.LeaderView start = cluster.findLeader().orElseThrow();
    Map<SimulatedNode, CpuMeter> metersByNode = new HashMap<>();
    for (SimulatedNode coordinator : cluster.listNodes(Role.COORDINATOR)) {
      metersByNode.put(coordinator, coordinator.getHost().startCpuMeter());
    }
    if (killWorker) {
      SimulatedNode worker = cluster.listNodes(Role.WORKER).get(0);
      worker.preventRestart();
      worker.getHost().killProcess();
    }
    simulator.runFor(1_000L * measuredSeconds);
    printResult(cluster, start, Objects.requireNonNull(metersByNode.get(start.node())));
  }

  private SimulatedCluster startCluster() {
    ClusterShape shape =
        new ClusterShape()
            .setWorkerCount(workerCount)
            .setDomainCount(DOMAIN_COUNT)
            .setPartitionCount(partitionCount)
            .setBatchIntervalMillis(BATCH_INTERVAL_MILLIS);
    SimulatedCluster cluster =
        new SimulatedCluster(new Simulator(1), shape.createSpec(), new UsageTotalsModel());
    cluster.startNodes();
    for (long millis = 0;
        millis < STARTUP_TIMEOUT_MILLIS && cluster.findLeader().isEmpty();
        millis += BATCH_INTERVAL_MILLIS) {
      cluster.getSimulator().runFor(BATCH_INTERVAL_MILLIS);
    }
    return cluster;
  }

  private void startFeeds(SimulatedCluster cluster) {
    ClientOptions options =
        ClientOptions.forReceivers(cluster.listReceivers()).withSchema(UsageRecord.SCHEMA);
    for (int index = 0; index < Math.min(workerCount, siteCount); index++) {
      int receiverIndex = index;
      long[] siteIds =
          LongStream.iterate(index, id -> id < siteCount, id -> id + workerCount).toArray();
      cluster
          .getSimulator()
          .createHost("feed-" + index)
          .startProcess(
              environment ->
                  new SiteFeed(environment, options, receiverIndex, siteIds).sendDueFrames());
    }
  }

  private void printResult(
      SimulatedCluster cluster, SimulatedCluster.LeaderView start, CpuMeter meter) {
    PrintWriter output = command.commandLine().getOut();
    output.printf(
        "workers=%d sites=%d partitions=%d main_loop_cores=%.3f other_cores=%.3f max_action_ms=%.0f",
        workerCount,
        siteCount,
        partitionCount,
        meter.getMainLoopNanos() / 1e9 / measuredSeconds,
        meter.getOtherThreadNanos() / 1e9 / measuredSeconds,
        meter.getMaxMainLoopActionNanos() / 1e6);
    LeaderStatus end = cluster.findLeader().map(SimulatedCluster.LeaderView::status).orElse(null);
    if (end == null || end.epoch() != start.status().epoch()) {
      output.println(" leader_lost=true");
      return;
    }
    List<BatchTiming> batches =
        end.batches().stream()
            .filter(batch -> batch.batch() > start.status().publishedBatch())
            .filter(batch -> batch.batch() <= end.publishedBatch())
            .toList();
    output.printf(
        " batches=%d published_frames_per_s=%d cut_to_plan_ms=%s cut_to_publish_ms=%s worker_suspicions=%d%n",
        batches.size(),
        batches.stream().mapToLong(BatchTiming::recordCount).sum() / measuredSeconds,
        formatMedianAndMaximum(batches, BatchTiming::plannedMillis),
        formatMedianAndMaximum(batches, BatchTiming::publishedMillis),
        cluster.sumCounters().getOrDefault("worker_suspicions_total", 0L));
  }

  private static String formatMedianAndMaximum(
      List<BatchTiming> batches, ToLongFunction<BatchTiming> stage) {
    long[] millis = batches.stream().mapToLong(stage).sorted().toArray();
    return millis.length == 0
        ? "none"
        : millis[millis.length / 2] + "/" + millis[millis.length - 1];
  }
}
