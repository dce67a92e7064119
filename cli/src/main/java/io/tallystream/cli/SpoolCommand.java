package io.tallystream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.client.Frame;
import io.tallystream.client.OfflineSpool;
import io.tallystream.client.RefusedFrame;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Inspects a site's spool. */
@Command(
    name = "spool",
    description = "Inspect a site's spool while its client is stopped.",
    footer = {
      "  tally spool status /var/spool/tally",
      "  tally spool export /var/spool/tally --output refused.jsonl --remove"
    })
final class SpoolCommand {
  private static final String SAME_CLUSTER_PREFIX = "same-cluster-";

  @Spec private CommandSpec command;

  @Command(
      name = "status",
      description = "Print the backlog, the cursor, any lost data, and each refused frame.",
      footer = "  tally spool status /var/spool/tally")
  void printStatus(
      @Parameters(paramLabel = "SPOOL", description = "The spool's directory.") Path directory)
      throws IOException {
    PrintWriter out = command.commandLine().getOut();
    try (OfflineSpool spool = OfflineSpool.openReadOnly(directory)) {
      out.println("Records to send: " + spool.getPendingRecordCount());
      spool.findCursor().ifPresent(cursor -> out.println("Cursor: " + cursor));
      spool.listLosses().forEach(loss -> out.println("Loss: " + loss));
      out.println("Refused records: " + spool.getRefusedRecordCount());
      spool.visitRefusedFrames(
          refused ->
              out.printf(
                  "  site_id=%d stream_id=%d first_sequence=%d record_count=%d: %s%n",
                  refused.frame().siteId(),
                  refused.frame().streamId(),
                  refused.frame().firstSequence(),
                  refused.frame().recordCount(),
                  refused.reason()));
    }
  }

  @Command(
      name = "export",
      description = "Write the refused records, with their ids, as JSON Lines for 'tally send'.",
      footer = "  tally spool export /var/spool/tally --output refused.jsonl --remove")
  void exportRefusedRecords(
      @Parameters(paramLabel = "SPOOL", description = "The spool's directory.") Path directory,
      @Option(names = "--output", paramLabel = "FILE", required = true, description = "A new file.")
          Path outputFile,
      @Option(names = "--remove", description = "Then remove the records from the spool.")
          boolean remove,
      @Option(
              names = "--unsent",
              description =
                  "Also write the unacknowledged and unconfirmed records, which stay in the spool. Those that its cluster may have acknowledged go to same-cluster-FILE.")
          boolean includesUnsent)
      throws IOException {
    if (Files.exists(outputFile)) {
      throw new ConfigurationException("--output %s already exists".formatted(outputFile));
    }
    Path sameClusterFile =
        outputFile.resolveSibling(SAME_CLUSTER_PREFIX + outputFile.getFileName());
    if (includesUnsent && Files.exists(sameClusterFile)) {
      throw new ConfigurationException(
          "%s, which --unsent writes beside --output, already exists".formatted(sameClusterFile));
    }
    try (OfflineSpool spool =
        remove ? OfflineSpool.openDirectory(directory) : OfflineSpool.openReadOnly(directory)) {
      long recordCount = spool.getRefusedRecordCount();
      OwnerOnlyFiles.writeBytes(outputFile, new byte[0]);
      try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(outputFile))) {
        spool.visitRefusedFrames(refused -> writeFrame(refused, spool.getSchema(), output));
        if (includesUnsent) {
          exportUnconfirmedRecords(spool, output, sameClusterFile);
        }
      }
      OwnerOnlyFiles.syncPath(outputFile);
      if (remove) {
        spool.removeVisitedFrames();
      }
      command
          .commandLine()
          .getOut()
          .printf(
              "Exported %d refused records to %s%s.%n",
              recordCount, outputFile, remove ? ", and removed them from the spool" : "");
      if (!includesUnsent && spool.getPendingRecordCount() > 0) {
        command
            .commandLine()
            .getErr()
            .printf(
                "The spool has %d unacknowledged records, which only --unsent exports.%n",
                spool.getPendingRecordCount());
      }
    }
  }

  /** Leaves {@code sameClusterFile} only if it has a record. */
  private void exportUnconfirmedRecords(
      OfflineSpool spool, OutputStream output, Path sameClusterFile) throws IOException {
    LongAdder unsentCount = new LongAdder();
    LongAdder sameClusterCount = new LongAdder();
    OwnerOnlyFiles.writeBytes(sameClusterFile, new byte[0]);
    try (OutputStream sameClusterOutput =
        new BufferedOutputStream(Files.newOutputStream(sameClusterFile))) {
      spool.visitUnconfirmedFrames(
          createFrameWriter(spool.getSchema(), output, unsentCount),
          createFrameWriter(spool.getSchema(), sameClusterOutput, sameClusterCount));
    }
    PrintWriter err = command.commandLine().getErr();
    if (unsentCount.sum() > 0) {
      err.printf(
          "--output also has %d records without a stored acknowledgement. The spool's cluster may have received some, and only that cluster excludes them as duplicates.%n",
          unsentCount.sum());
    }
    if (sameClusterCount.sum() == 0) {
      Files.delete(sameClusterFile);
      return;
    }
    OwnerOnlyFiles.syncPath(sameClusterFile);
    err.printf(
        "%s has %d other records, which the spool's cluster may have acknowledged, and has not confirmed as published. It may be their only copy: send it to that cluster, or to its restore. Another cluster would bill them a second time.%n",
        sameClusterFile, sameClusterCount.sum());
  }

  private static Consumer<Frame> createFrameWriter(
      Schema schema, OutputStream output, LongAdder recordCount) {
    return frame -> {
      writeFrame(new RefusedFrame(frame, ""), schema, output);
      recordCount.add(frame.recordCount());
    };
  }

  @Command(
      name = "forget-cluster",
      description = "Let the spool send to a cluster with another cluster_id than its last one.",
      footer = "  tally spool forget-cluster /var/spool/tally")
  void forgetCluster(
      @Parameters(paramLabel = "SPOOL", description = "The spool's directory.") Path directory)
      throws IOException {
    try (OfflineSpool spool = OfflineSpool.openDirectory(directory)) {
      spool.forgetCluster();
    }
    command.commandLine().getOut().println("The spool sends to the next cluster that answers.");
  }

  private static void writeFrame(RefusedFrame refused, Schema schema, OutputStream output) {
    try {
      output.write(formatFrame(refused, schema));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns one line per record, or one with the encoded body if that has no decodable records. */
  static byte[] formatFrame(RefusedFrame refused, Schema schema) throws IOException {
    Frame frame = refused.frame();
    List<Field> fields = new ArrayList<>(JobSchemas.RECORD_ID_FIELDS);
    fields.addAll(schema.fields());
    fields.add(Field.ofString(RecordReader.STRICT_MARKER_FIELD));
    Columns rows = new Columns(new Schema(fields), frame.recordCount());
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      Columns records = refused.decodeRecords(schema);
      if (records.getRowCount() == 0) {
        return formatEncodedFrame(frame);
      }
      rows.addRows(records.getRowCount());
      for (int rowIndex = 0; rowIndex < records.getRowCount(); rowIndex++) {
        rows.setLong(0, rowIndex, frame.siteId());
        rows.setLong(1, rowIndex, frame.streamId());
        rows.setLong(2, rowIndex, frame.firstSequence() + rowIndex);
        for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
          rows.copyCell(
              JobSchemas.RECORD_ID_FIELDS.size() + fieldIndex,
              rowIndex,
              records,
              fieldIndex,
              rowIndex);
        }
      }
      RowWriter writer = TextFormat.JSON_LINES.openWriter(text, rows.getSchema());
      writer.writeRows(rows);
      writer.flush();
      return text.toByteArray();
    } catch (RuntimeException undecodable) {
      return formatEncodedFrame(frame);
    }
  }

  private static byte[] formatEncodedFrame(Frame frame) {
    return ("{\"site_id\":%d,\"stream_id\":%d,\"first_sequence\":%d,\"record_count\":%d,"
            + "\"body_base64\":\"%s\"}\n")
        .formatted(
            frame.siteId(),
            frame.streamId(),
            frame.firstSequence(),
            frame.recordCount(),
            Base64.getEncoder().encodeToString(frame.body().toByteArray()))
        .getBytes(UTF_8);
  }
}
