package io.tallystream.cli;

import io.tallystream.archive.records.ExportVerifier;
import io.tallystream.archive.restore.ArchiveRestorer;
import io.tallystream.archive.store.ObjectStores;
import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.archive.ArchiveClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.security.RevocationArchiver;
import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ArchiveVerifier;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally archive}. */
@Command(
    name = "archive",
    description = "Manage the copy of every published batch in a directory or an S3 bucket.",
    footer = "  tally archive enable s3://billing/cluster-1 --directory my-cluster",
    subcommands = {
      ArchiveCommand.Enable.class,
      ArchiveCommand.Status.class,
      ArchiveCommand.Pause.class,
      ArchiveCommand.Resume.class,
      ArchiveCommand.Verify.class
    })
final class ArchiveCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private ArchiveCommand() {}

  /** Returns an archive's URL, with a relative path resolved against the working directory. */
  static String parseUrl(String text) {
    return ClusterConfig.parseArchiveUrl(
        text.isEmpty() || text.matches("(?s)[^/]*:.*")
            ? text
            : Path.of(text).toAbsolutePath().normalize().toString());
  }

  /** Sends one request, and prints the resulting status. */
  abstract static class Request implements Runnable {
    @Spec private CommandSpec command;
    @Mixin private DirectoryOption directoryOption;

    @Option(names = "--json", description = "Print the status as JSON.")
    private boolean json;

    abstract ArchiveStatus sendRequest(ArchiveClient client);

    @Override
    public void run() {
      ArchiveStatus status =
          sendRequest(new ArchiveClient(directoryOption.openRunningCluster().getConfig(), TIMEOUT));
      command.commandLine().getOut().println(json ? Json.formatJson(status) : formatStatus(status));
    }

    private static String formatStatus(ArchiveStatus status) {
      if (status.state() == ArchiveStatus.State.DISABLED) {
        return "The cluster has no archive.";
      }
      List<String> lines = new ArrayList<>();
      lines.add("Archive:         " + status.url());
      lines.add("State:           " + status.state().name().toLowerCase(Locale.ROOT));
      lines.add("Timeline:        " + status.timeline());
      lines.add("Archived batch:  " + status.archivedBatch());
      lines.add("Published batch: " + status.publishedBatch());
      lines.add("Pending batches: " + status.pendingBatchCount());
      if (status.firstBatch() > 1) {
        lines.add("Continuous from: batch " + status.firstBatch());
      }
      if (!status.problem().isEmpty()) {
        lines.add("Problem:         " + status.problem());
      }
      return String.join("\n", lines);
    }
  }

  @Command(
      name = "enable",
      description = "Archive each further batch before it is published.",
      footer = "  tally archive enable /mnt/archive --directory my-cluster")
  static final class Enable extends Request {
    @Parameters(
        paramLabel = "URL",
        description = "A directory that all hosts share, or s3://BUCKET/PREFIX.")
    private String url = "";

    @Override
    ArchiveStatus sendRequest(ArchiveClient client) {
      return client.enableArchive(parseUrl(url));
    }
  }

  @Command(
      name = "status",
      description = "Print the archive's state and its last batch.",
      footer = "  tally archive status --directory my-cluster")
  static final class Status extends Request {
    @Override
    ArchiveStatus sendRequest(ArchiveClient client) {
      return client.fetchStatus();
    }
  }

  @Command(
      name = "pause",
      description =
          "Publish without the archive. A restore then lacks those batches, and cannot fence this cluster.",
      footer = "  tally archive pause --directory my-cluster")
  static final class Pause extends Request {
    @Override
    ArchiveStatus sendRequest(ArchiveClient client) {
      return client.setPaused(true);
    }
  }

  @Command(
      name = "resume",
      description =
          "Archive the batches that were kept during a pause, and each further one before it is published.",
      footer = "  tally archive resume --directory my-cluster")
  static final class Resume extends Request {
    @Override
    ArchiveStatus sendRequest(ArchiveClient client) {
      return client.setPaused(false);
    }
  }

  @Command(
      name = "verify",
      description =
          "Read every object that a restore or a dispute needs, and check the hash chain and the checksums.",
      footer = {
        "  tally archive verify --directory my-cluster",
        "  tally archive verify --archive /mnt/archive"
      })
  static final class Verify implements Callable<Integer> {
    @Spec private CommandSpec command;

    @Option(
        names = {"-d", "--directory"},
        paramLabel = "DIR",
        description = "A running cluster, whose last manifest the archive must have.")
    private @Nullable Path directory;

    @Option(
        names = "--archive",
        paramLabel = "URL",
        description = "Default: the cluster's archive.")
    private @Nullable String url;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
      Optional<ClusterConfig> config =
          Optional.ofNullable(directory)
              .map(path -> ClusterConfig.readFile(path.resolve(ClusterConfig.FILE_NAME)));
      Optional<ArchiveStatus> status =
          config.map(cluster -> new ArchiveClient(cluster, TIMEOUT).fetchStatus());
      String storeUrl =
          Optional.ofNullable(url)
              .map(ArchiveCommand::parseUrl)
              .or(() -> status.map(ArchiveStatus::url).filter(text -> !text.isEmpty()))
              .orElseThrow(
                  () ->
                      new ConfigurationException(
                          "give --archive, or the --directory of a cluster that has an archive"));
      try (ObjectStore store = ObjectStores.openStore(storeUrl)) {
        if (config.isPresent()) {
          new ArchiveReader(store).checkOwner(config.get().spec().clusterId());
        }
        Optional<Long> backupIndex =
            new BackupCatalog(store)
                .verifyLatestBackup()
                .map(backup -> backup.getFirstManifest().getIndex());
        ArchiveVerifier.Report report =
            ArchiveVerifier.verifyArchive(
                store,
                Math.max(
                    backupIndex.orElse(0L), status.map(ArchiveStatus::manifestIndex).orElse(0L)));
        new BackupCatalog(store).verifyPreviousBackup();
        RevocationArchiver.verifyLists(store);
        ExportVerifier.verifyExport(store);
        if (backupIndex.isPresent()) {
          ArchiveRestorer.checkRestorable(store, storeUrl);
        } else if (!report.batchRanges().isEmpty()) {
          throw new InvalidArchiveException(
              store,
              ArchiveLayout.BACKUPS,
              "lists no backup, so no batch can be restored. Run 'tally backup'");
        } else {
          command
              .commandLine()
              .getErr()
              .println("The archive has no backup, which a restore needs. Run 'tally backup'.");
        }
        command
            .commandLine()
            .getOut()
            .println(json ? Json.formatJson(report) : formatReport(report));
      }
      return ExitCode.SUCCESS;
    }

    private static String formatReport(ArchiveVerifier.Report report) {
      return report.batchRanges().isEmpty()
          ? "The archive is intact, and has no batch yet."
          : "The archive is intact. It has batches %s, with %d records in %d bytes of blocks."
              .formatted(
                  report.batchRanges().stream()
                      .map(range -> range.firstBatch() + " to " + range.lastBatch())
                      .collect(Collectors.joining(", then a gap, and ")),
                  report.recordCount(),
                  report.blockBytes());
    }
  }
}
