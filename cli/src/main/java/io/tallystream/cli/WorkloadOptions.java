package io.tallystream.cli;

import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.benchmarks.workload.WorkloadParser;
import io.tallystream.cluster.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of the commands that send a workload file's traffic. */
final class WorkloadOptions {
  static final long PROGRESS_INTERVAL_MILLIS = 5000;

  @Parameters(paramLabel = "WORKLOAD.json", description = "See docs/benchmarking.md.")
  private Path workloadFile;

  @Option(
      names = "--override",
      paramLabel = "JSON",
      description = "Fields that replace the file's.")
  private List<String> overrides = new ArrayList<>();

  @Option(names = "--feed-processes", paramLabel = "N", description = "Default: by sites and rate.")
  int feedProcessCount;

  /** Reads the workload, with {@code laterOverrides} applied after {@code --override}. */
  Workload readWorkload(List<String> laterOverrides) throws IOException {
    try {
      return WorkloadParser.parseWorkload(
          Files.readString(workloadFile),
          Stream.concat(overrides.stream(), laterOverrides.stream()).toList());
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException(workloadFile + ": " + invalid.getMessage());
    }
  }
}
