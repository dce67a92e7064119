package io.tallystream.cli;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.recovery.RecordExporter;
import io.tallystream.protocol.IntervalSet;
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

  @Option(
      names = "--ignore-reversals",
      description =
          "Continue although no metadata log has the reversals. Reversed records are then exported too.")
  private boolean ignoresReversals;

  void exportRecords(ClusterConfig config, RecordExporter exporter, PrintWriter progress)
      throws IOException {
    List<String> missingNodes = exporter.listMissingNodes();
    if (!missingNodes.isEmpty() && !skipMissing) {
      throw new ClusterException(
          "%s lacks the data directories of %s; copy them there, or pass --skip-missing"
              .formatted(config.dataRoot(), missingNodes));
    }
    if (!ignoresReversals) {
      exporter.checkReversalsKnown();
    }
    RecordExporter.Summary summary = exporter.exportRecords(outputDirectory);
    progress.printf(
        "%s: %d records that no batch up to %d holds; `tally send` takes this file.%n",
        outputDirectory.resolve(RecordExporter.RECORDS_FILE),
        summary.recordCount(),
        summary.publishedBatch());
    if (summary.excludedCount() > 0) {
      progress.printf(
          "%s: %d records whose id another record has, that were corrected, dismissed or reversed, or that are source errors; do not send them.%n",
          outputDirectory.resolve(RecordExporter.EXCLUDED_FILE), summary.excludedCount());
    }

    if (summary.abandonedIdCount() > 0 || summary.rejectCount() > 0) {
      progress.printf(
          "%s: the ids of the %d records in later published batches; the senders must resend any that %s lacks.%n",
          outputDirectory.resolve(RecordExporter.IDS_FILE),
          summary.abandonedIdCount(),
          RecordExporter.RECORDS_FILE);
      progress.printf(
          "%s: %d rejects of those batches.%n",
          outputDirectory.resolve(RecordExporter.REJECTS_FILE), summary.rejectCount());
    }
    if (summary.reversalCount() > 0) {
      progress.printf(
          "%s: the ids of %d records up to batch %d that a later batch reverses; repeat their `tally records reverse` or `tally send --replace`.%n",
          outputDirectory.resolve(RecordExporter.REVERSALS_FILE),
          summary.reversalCount(),
          summary.publishedBatch());
    }
    for (String tableName : exporter.listTablesLoadedAfter(summary.publishedBatch())) {
      progress.printf(
          "A batch after %d loads the table %s. If the receiving cluster lacks that load, repeat its `tally job load` before you send %s.%n",
          summary.publishedBatch(), tableName, RecordExporter.RECORDS_FILE);
    }
    for (IntervalSet.Interval batches : summary.unlistedBatches()) {
      progress.printf(
          "The export may be incomplete: no audit trail or metadata log has the published batches %d to %d, and workers may have deleted their records. Every sender must resend %s.%n",
          batches.start(),
          batches.end() - 1,
          summary
              .publishedTime()
              .map(time -> "all records that were not yet billed at " + time)
              .orElse("all records that are not billed"));
    }
  }
}
