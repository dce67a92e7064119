package io.tallystream.benchmarks;

import io.tallystream.postgresql.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a workload runs.
 *
 * @param existingCluster a cluster directory or configuration file, or null to create a cluster
 * @param parentDirectory where the new cluster's directory is created
 * @param basePort the new cluster's first port, or 0 for any free range
 * @param ledgerDatabase where the new cluster gets a temporary schema, or null for the built-in
 *     ledger
 * @param nodeCpus a CPU list for {@code taskset}, or the empty string; likewise {@code feedCpus}
 * @param feedProcessCount the number of feed processes, or 0 to derive it from the traffic
 * @param feedLogs the logs of a feed on other machines, or null to run the feed here
 * @param timelineMetrics selects the node metrics of the report's timeline
 * @param timelineFile receives each point of the timeline at once as a JSON line, unless null
 */
public record BenchmarkOptions(
    @Nullable Path existingCluster,
    Path parentDirectory,
    int basePort,
    boolean keepLogs,
    @Nullable Database ledgerDatabase,
    List<Path> jobClasspath,
    Map<String, String> jobOptions,
    String nodeCpus,
    String feedCpus,
    int feedProcessCount,
    DistributedFeed.@Nullable Logs feedLogs,
    List<String> nodeJvmOptions,
    @Nullable Path profileDirectory,
    Pattern timelineMetrics,
    @Nullable Path timelineFile) {
  public static final String DEFAULT_TIMELINE_METRICS = "lineage";

  /** Returns the options of a plain run on a new cluster. */
  public static BenchmarkOptions forNewCluster(Path parentDirectory, int basePort) {
    return new BenchmarkOptions(
        null,
        parentDirectory,
        basePort,
        false,
        null,
        List.of(),
        Map.of(),
        "",
        "",
        0,
        null,
        List.of(),
        null,
        Pattern.compile(DEFAULT_TIMELINE_METRICS),
        null);
  }
}
