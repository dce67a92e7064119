package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.LocalClusterStatus;
import io.tallystream.cluster.recovery.RecordExporter;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster export-records}. */
@Command(
    name = "export-records",
    description =
        "Export every acknowledged, unpublished record from a stopped cluster's data directories.",
    footer = "  tally cluster export-records --directory my-cluster --output rescued")
final class ClusterExportRecordsCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private ExportOptions exportOptions;

  @Option(
      names = "--after-batch",
      paramLabel = "BATCH",
      description =
          "Also export the published batches after this one, whose totals are lost. They must be unreleased.")
  private @Nullable Long afterBatch;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = directoryOption.openCluster();
    if (cluster.getConfig().spec().nodes().stream()
        .anyMatch(node -> cluster.findProcess(node.name()).isPresent())) {
      throw createRunningFailure();
    }
    RecordExporter exporter =
        new RecordExporter(cluster.getConfig(), Optional.ofNullable(afterBatch));
    LocalClusterStatus status = cluster.getStatus();
    // A restored cluster has the same id, and may answer at the same addresses.
    boolean isRestored = status.epoch() != null && exporter.isLaterTimeline(status.epoch());
    if (!isRestored && status.nodes().stream().anyMatch(LocalClusterStatus.Node::running)) {
      throw createRunningFailure();
    }
    exporter.checkLogsAgree();
    exportOptions.exportRecords(cluster.getConfig(), exporter, command.commandLine().getErr());

    return ExitCode.SUCCESS;
  }

  private ClusterException createRunningFailure() {
    return new ClusterException(
        "the cluster is running; stop it first with: tally cluster stop --directory "
            + directoryOption.directory);
  }
}
