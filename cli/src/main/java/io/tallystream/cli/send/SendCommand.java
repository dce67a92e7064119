package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.DirectoryOption;
import io.tallystream.cli.ExitCode;
import io.tallystream.cli.SenderOptions;
import io.tallystream.client.ClientOptions;
import io.tallystream.cluster.Json;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.formats.ContentHash;
import io.tallystream.formats.ContentHash.StreamIdentity;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Lines;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally send}. */
@Command(
    name = "send",
    description = {
      "Send a CSV or JSON Lines file, and return once all of it is acknowledged.",
      "The whole file is checked first. Sending it again bills no record twice."
    },
    footer = {
      "  tally send usage.csv --directory my-cluster",
      "  tally send export-without-ids.csv.gz --directory my-cluster --assign-ids"
    })
public final class SendCommand implements Callable<Integer> {
  /** Records are grouped by stream within a chunk, so a larger one gives longer frames. */
  private static final int CHUNK_ROW_COUNT = 1 << 19;

  /** The output of {@code --json}. */
  record Result(long records, long acknowledged, long elapsedMillis) {}

  @Spec private CommandSpec command;

  @Parameters(
      paramLabel = "FILE",
      description = "The file, which may be gzip; - is standard input.")
  private Path file;

  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--assign-ids",
      description = "Give records without an id one from the file's content and their row number.")
  private boolean assignIds;

  @Option(names = "--check", description = "Check the file, and send nothing.")
  private boolean checkOnly;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail after this long without an acknowledgement. Default: 60s.")
  private Duration timeout = Duration.ofMinutes(1);

  @Mixin private SenderOptions senderOptions;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    ClusterConfig config =
        (checkOnly ? directoryOption.openCluster() : directoryOption.openRunningCluster())
            .getConfig();
    Schema schema = JobLoader.loadJob(config.job()).getSchemas().inputSchema();
    try (ChunkSpool spool = new ChunkSpool(schema)) {
      StreamIdentity assignedStream = checkFile(schema, spool);
      if (!checkOnly) {
        sendSpool(config, spool, assignedStream);
      }
      printResult(spool.getRecordCount(), Duration.ofNanos(System.nanoTime() - startNanos));
    }
    return ExitCode.SUCCESS;
  }

  /** Parses the file into {@code spool}, and returns the stream of its records without an id. */
  private StreamIdentity checkFile(Schema schema, ChunkSpool spool)
      throws IOException, InterruptedException {
    try (InputFile input = new InputFile(file);
        ProgressBar progress = new ProgressBar(command.commandLine().getErr(), "Checking");
        SpoolWriter writer = new SpoolWriter(spool, schema)) {
      RecordReader reader = new RecordReader(input.detectFormat(), input.getContent(), schema);
      ContentHash hash = assignIds ? reader.allowMissingIds() : null;
      long recordCount = 0;
      for (Lines lines = reader.readLines(CHUNK_ROW_COUNT);
          lines.rows().getRowCount() > 0;
          lines = reader.readLines(CHUNK_ROW_COUNT)) {
        recordCount += lines.rows().getRowCount();
        writer.submitLines(lines);
        progress.updateProgress(input.getReadBytes(), input.getSizeBytes(), recordCount);
      }
      writer.awaitWrite();
      return hash == null
          ? new StreamIdentity(RecordReader.NO_ID, RecordReader.NO_ID)
          : hash.finishIdentity();
    } catch (MalformedDataException invalid) {
      throw createRefusal(String.valueOf(invalid.getMessage()), invalid);
    }
  }

  private void sendSpool(ClusterConfig config, ChunkSpool spool, StreamIdentity assignedStream)
      throws IOException, InterruptedException {
    ClientOptions options = senderOptions.createClientOptions(config);
    try (ProgressBar progress = new ProgressBar(command.commandLine().getErr(), "Sending");
        SpoolSender sender = new SpoolSender(options, spool, timeout, progress)) {
      sender.sendRecords(assignedStream);
    }
  }

  private MalformedDataException createRefusal(String reason, Exception cause) {
    return new MalformedDataException("%s: %s (nothing was sent)".formatted(file, reason), cause);
  }

  private void printResult(long recordCount, Duration elapsed) {
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(
          Json.formatJson(
              new Result(recordCount, checkOnly ? 0 : recordCount, elapsed.toMillis())));
    } else {
      output.printf(
          Locale.ROOT,
          "%,d records %s in %.1f s.%n",
          recordCount,
          checkOnly ? "checked" : "acknowledged",
          elapsed.toMillis() / 1000.0);
    }
  }
}
