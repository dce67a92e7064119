package io.tallystream.benchmarks.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.benchmarks.check.LedgerClient;
import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the leader's account of when each batch passed each stage. Thread-safe. */
public final class StageSampler {
  private static final List<String> STAGES =
      List.of("planned", "mapped", "reduced", "committed", "published");

  /** The leader keeps 120 batches, and a backlog is cut faster than one batch per interval. */
  private static final int BATCHES_PER_SAMPLE = 30;

  private static final int TIMEOUT_MILLIS = 2000;

  private final ClusterUnderTest cluster;
  private final long startEpochMillis;
  private final Map<Long, JsonNode> timelinesByBatch = new TreeMap<>();

  public StageSampler(ClusterUnderTest cluster, RunClock clock) {
    this.cluster = cluster;
    startEpochMillis = System.currentTimeMillis() - clock.getMillis();
  }

  /** Samples until interrupted. */
  public void runSampling() throws InterruptedException {
    while (true) {
      Thread.sleep(BATCHES_PER_SAMPLE * cluster.getSpec().batchIntervalMillis());
      sampleLeader();
    }
  }

  /** Reads the status from the first coordinator that answers. */
  public synchronized void sampleLeader() {
    for (NodeSpec node : cluster.getSpec().getNodes(Role.COORDINATOR)) {
      try (InputStream body =
          LedgerClient.openBody(
              cluster.getReaderTls(),
              node.getHttpEndpoint(),
              "/v1/leader/status",
              TIMEOUT_MILLIS)) {
        Json.parseJson(new String(body.readAllBytes(), UTF_8))
            .at("/leader_status/batches")
            .forEach(timeline -> timelinesByBatch.put(timeline.path("batch").asLong(), timeline));
        return;
      } catch (IOException stoppedOrPaused) {
        // The next coordinator forwards the request to the same leader.
      }
    }
  }

  /** Returns the median time from the cut to each stage, of the batches cut in the interval. */
  public synchronized Map<String, Long> computeMedians(long startMillis, long endMillis) {
    Map<String, Long> medians = new LinkedHashMap<>();
    for (String stage : STAGES) {
      long[] times =
          timelinesByBatch.values().stream()
              .filter(
                  timeline -> {
                    long allocationMillis =
                        timeline.path("cut_time_millis").asLong() - startEpochMillis;
                    return allocationMillis >= startMillis && allocationMillis < endMillis;
                  })
              .mapToLong(timeline -> timeline.path(stage + "_millis").asLong())
              .filter(millis -> millis >= 0)
              .sorted()
              .toArray();
      if (times.length > 0) {
        medians.put(stage, times[times.length / 2]);
      }
    }
    return medians;
  }
}
