package io.tallystream.cli;

import io.tallystream.cluster.ClusterException;
import io.tallystream.cluster.RecordExporter;
import io.tallystream.cluster.config.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The options and the output of the commands that export from data directories. */
final class ExportOptions {
  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "DIR",
      description = "A new directory for the exported files.")
  private Path outputDirectory;

  @Option(
      names = "--skip-missing",
      description = "Continue although some nodes' data directories are not on this machine.")
  private boolean skipMissing;

  void exportRecords(ClusterConfig config, PrintWriter progress) throws IOException {
    RecordExporter exporter = new RecordExporter(config);
    List<String> missingNodes = exporter.listMissingNodes();
    if (!missingNodes.isEmpty() && !skipMissing) {
      throw new ClusterException(
          "%s lacks the data directories of %s; copy them there, or pass --skip-missing"
              .formatted(config.dataRoot(), missingNodes));
    }
    RecordExporter.Summary summary = exporter.exportRecords(outputDirectory);
    progress.printf(
        "%s: %d records that no batch up to %d holds; `tally send` takes this file.%n",
        outputDirectory.resolve(RecordExporter.RECORDS_FILE),
        summary.recordCount(),
        summary.publishedBatch());
    if (summary.abandonedIdCount() > 0 || summary.rejectCount() > 0) {
      progress.printf(
          "%s: the ids of the %d records in abandoned batches; the senders must resend any that %s lacks.%n",
          outputDirectory.resolve(RecordExporter.IDS_FILE),
          summary.abandonedIdCount(),
          RecordExporter.RECORDS_FILE);
      progress.printf(
          "%s: %d rejects of abandoned batches.%n",
          outputDirectory.resolve(RecordExporter.REJECTS_FILE), summary.rejectCount());
    }
  }
}
