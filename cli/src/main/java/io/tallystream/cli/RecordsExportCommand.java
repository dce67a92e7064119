package io.tallystream.cli;

import io.tallystream.archive.records.ParquetExporter;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally records export}. */
@Command(
    name = "export",
    description =
        "Write the billed records of the archived batches to Parquet files in the archive. It continues after the last file.",
    footer = {
      "  tally records export --directory my-cluster",
      "  tally records export --archive /mnt/archive --follow"
    })
final class RecordsExportCommand implements Callable<Integer> {
  private static final long MAX_BUFFER_BYTES = 1L << 30;

  /** The buffer doubles as it grows, and shares the heap with the job's state. */
  private static final int HEAP_DIVISOR = 12;

  private static final long POLL_INTERVAL_MILLIS = 1_000;
  private static final Duration CLUSTER_TIMEOUT = Duration.ofMinutes(1);

  /** The output of {@code --json}. */
  record Result(long records, long batch) {}

  @Spec private CommandSpec command;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIR",
      description = "A running cluster, which names the archive.")
  private @Nullable Path directory;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "The archive. No cluster is needed.")
  private @Nullable String url;

  @Option(names = "--follow", description = "Keep exporting new batches until interrupted.")
  private boolean follow;

  @Option(
      names = "--file-interval",
      paramLabel = "DURATION",
      description = "With --follow, write a file at least this often. Default: 10m.")
  private Duration fileInterval = Duration.ofMinutes(10);

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (url != null) {
      try (ArchivedJob archive = ArchivedJob.openUrl(ArchiveCommand.parseUrl(url))) {
        exportArchive(archive, () -> false);
      }
      return ExitCode.SUCCESS;
    }
    if (directory == null) {
      throw new ConfigurationException("give --archive or --directory");
    }
    ClusterConfig config = ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME));
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.MONITOR);
    do {
      String currentUrl = ArchivedJob.fetchUrl(config, CLUSTER_TIMEOUT);
      try (ArchivedJob archive = ArchivedJob.openCluster(config, CLUSTER_TIMEOUT)) {
        exportArchive(archive, () -> hasOtherUrl(config, client, currentUrl));
      }
    } while (follow);
    return ExitCode.SUCCESS;
  }

  /** With {@code --follow}, returns once the archive has moved and its last batch is exported. */
  private void exportArchive(ArchivedJob archive, BooleanSupplier hasMoved)
      throws IOException, InterruptedException {
    ParquetExporter exporter =
        new ParquetExporter(
            archive.store(),
            archive.job(),
            Math.min(MAX_BUFFER_BYTES, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR));
    long lastIndex = new ArchiveReader(archive.store()).findLastIndex();
    if (!follow) {
      exporter.exportManifests(lastIndex);
      flushFile(exporter);
      return;
    }
    exporter.exportAvailableManifests(lastIndex);
    flushFile(exporter);
    for (boolean moved = false; !moved; ) {
      long startNanos = System.nanoTime();
      do {
        Thread.sleep(POLL_INTERVAL_MILLIS);
        moved = hasMoved.getAsBoolean();
        exporter.exportAvailableManifests(Long.MAX_VALUE);
      } while (!moved && System.nanoTime() - startNanos < fileInterval.toNanos());
      flushFile(exporter);
    }
  }

  /** Returns false while no leader answers, because the export needs only the store. */
  private static boolean hasOtherUrl(ClusterConfig config, NodeHttpClient client, String url) {
    return config.spec().getNodes(Role.COORDINATOR).stream()
        .flatMap(node -> client.fetchText(node, "/v1/archive").stream())
        .flatMap(body -> NodeHttpClient.parseBody(body).stream())
        .map(status -> status.path("url").asText())
        .anyMatch(reported -> !reported.isEmpty() && !reported.equals(url));
  }

  private void flushFile(ParquetExporter exporter) throws IOException {
    exporter.flushFile();
    Result result = new Result(exporter.getExportedRowCount(), exporter.getExportedBatch());
    command
        .commandLine()
        .getOut()
        .println(
            json
                ? Json.formatJson(result)
                : String.format(
                    Locale.ROOT,
                    "Exported %,d records. The Parquet files reach batch %d.",
                    result.records(),
                    result.batch()));
  }
}
