package io.tallystream.cli;

import io.tallystream.archive.records.AbandonedExports;
import io.tallystream.archive.restore.ArchiveRestorer;
import io.tallystream.archive.store.ObjectStores;
import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.recovery.ClusterRestorer;
import io.tallystream.cluster.recovery.RestoreStaging;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code tally restore}. */
@Command(
    name = "restore",
    description = {
      "Prepare the empty directory DIR from an archive, without starting it. The former cluster can publish no further batch.",
      "The cluster id, the job, the partitions and the ledger shards come from the archive. So do the batch interval and the settings, unless you give them."
    },
    footer = {
      "  tally restore --archive /mnt/archive --directory restored",
      "  tally restore --archive s3://billing/1 -d restored --hosts a,b,c --credentials saved"
    })
final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private NewClusterOptions clusterOptions;
  @Mixin private HostOptions hostOptions;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "A copy of the former cluster's credentials directory, whose authority is kept. Default: a new authority, if the former cluster used TLS or --hosts is given.")
  private @Nullable Path savedCredentials;

  @Option(
      names = "--ignore-move",
      description =
          "Restore from a store that the cluster has left with 'archive enable'. The batches after that move are lost, and the former cluster is not fenced.")
  private boolean ignoresMove;

  @Option(
      names = "--from-copy",
      description =
          "Restore from another URL than the cluster wrote to. If that is a copy, it lacks later batches, and the former cluster is not fenced; stop it for good.")
  private boolean acceptsCopy;

  @Option(
      names = "--fence-first",
      description =
          "Fence the former cluster before the copy. It then stays fenced if the restore fails.")
  private boolean fencesFirst;

  @Option(
      names = "--rehearse",
      description =
          "Restore into a cluster with a new id and no archive. The archive is only read, and its cluster keeps running.")
  private boolean rehearses;

  @Override
  public Integer call() throws IOException {
    ParseResult given = command.commandLine().getParseResult();
    if (!given.hasMatchedOption("--archive")) {
      throw new ConfigurationException("give --archive URL");
    }
    if (rehearses && (fencesFirst || savedCredentials != null)) {
      throw new ConfigurationException("--rehearse excludes --fence-first and --credentials");
    }
    String url = clusterOptions.getArchiveUrl();
    PrintWriter out = command.commandLine().getOut();
    try (ObjectStore store = ObjectStores.openStore(url);
        RestoreStaging staging = new RestoreStaging(directoryOption.directory)) {
      ClusterRestorer restorer = new ClusterRestorer(store, url, staging);
      if (rehearses) {
        restorer.enableRehearsal();
      }
      if (ignoresMove) {
        restorer.ignoreMoves();
      }
      restorer.checkCurrentStore();
      if (!rehearses && !acceptsCopy) {
        restorer.checkOriginalStore();
      }
      ClusterTemplate template = createTemplate(restorer, given);
      ClusterConfig planned = restorer.createConfig(template);
      checkOptions(planned, given);
      if (rehearses) {
        template.setArchiveUrl("");
      }
      if (savedCredentials != null) {
        restorer.adoptAuthority(planned, savedCredentials);
      }
      ArchiveRestorer.Summary summary;
      ClusterConfig config;
      try {
        summary = restorer.restoreCluster(planned, template.formatConfig(), fencesFirst);
        config = staging.commitFiles();
      } catch (IOException | RuntimeException failure) {
        if (restorer.hasClaimed()) {
          command
              .commandLine()
              .getErr()
              .println(
                  "The restore failed after its claim, so the former cluster is fenced. Remove the cause below, and repeat the restore.");
        }
        throw failure;
      }
      out.printf(
          "Restored cluster %s through batch %d as timeline %d. Its first start replays %d batches.%n",
          config.spec().clusterId(),
          summary.lastBatch(),
          summary.timeline(),
          summary.lastBatch() - summary.checkpointBatch());
      if (!rehearses) {
        moveAbandonedExports(store, out);
      }
      hostOptions.printNextSteps(config, directoryOption.directory, out);
      int ledgerNodeCount = config.spec().getNodes(Role.LEDGER).size();
      if (ledgerNodeCount < restorer.getLedgerNodeCount()) {
        out.printf(
            "The former cluster had %d ledger nodes, and this one has %d. Once it runs, add each missing one with: tally cluster add-ledger --directory %s%n",
            restorer.getLedgerNodeCount(), ledgerNodeCount, directoryOption.directory);
      }
      if (savedCredentials == null && config.credentialsDirectory() != null) {
        out.println("The authority is new, so every sender and reader needs a new credential.");
      }
      if (config.spec().getSetting(ClusterSpec.RESTORED) == 1) {
        out.printf(
            "Input with an unknown field is refused until you have repeated any lost job upgrade and run: tally cluster dismiss-loss %d --schema-only --directory %s%n",
            summary.lossNumber(),
            AlarmCommands.quoteArgument(directoryOption.directory.toString()));
      }
      out.printf(
          "Once the senders have resent what was not archived, run: tally cluster dismiss-loss %d --directory %s%n",
          summary.lossNumber(), AlarmCommands.quoteArgument(directoryOption.directory.toString()));
    }
    return ExitCode.SUCCESS;
  }

  /** After a failure, lookups refuse the files until {@code records export} has moved them. */
  private static void moveAbandonedExports(ObjectStore store, PrintWriter out) {
    try {
      for (ObjectKey key : new AbandonedExports(store).moveFilesIfRestored()) {
        out.printf(
            "Warning: an exported file has batches that the restore lacks, and is now %s. Make the senders resend its records, and run 'tally records export'.%n",
            key.path());
      }
    } catch (IOException failure) {
      out.printf(
          "Warning: the exported records were not compared with the restored batches: %s. Run 'tally records export'.%n",
          failure.getMessage());
    }
  }

  private ClusterTemplate createTemplate(ClusterRestorer restorer, ParseResult given)
      throws IOException {
    ClusterTemplate template =
        hostOptions
            .createTemplate(clusterOptions, given)
            .setTls(
                savedCredentials != null
                    || given.hasMatchedOption("--hosts")
                    || restorer.hasUsedTls())
            .putSettings(restorer.getBackup().getSettingsMap())
            .putSettings(given.matchedOptionValue("--set", Map.of()));
    return given.hasMatchedOption("--batch-interval")
        ? template
        : template.setBatchInterval(
            Duration.ofMillis(restorer.getBackup().getBatchIntervalMillis()));
  }

  private void checkOptions(ClusterConfig archived, ParseResult given) {
    List<String> conflicts = clusterOptions.listConflicts(archived, given);
    if (!conflicts.isEmpty()) {
      throw new ConfigurationException(
          String.join("; ", conflicts) + "; a restore cannot change that");
    }
    if (given.hasMatchedOption("--job-jar")) {
      command.commandLine().getErr().println("Ignored: --job-jar; the archive has the job's code.");
    }
  }
}
