package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.DirectoryOption;
import io.tallystream.cli.ExitCode;
import io.tallystream.cli.SenderOptions;
import io.tallystream.cli.send.ChunkSpool.AssignedIds;
import io.tallystream.cli.send.FileRegistrar.Declaration;
import io.tallystream.cli.send.FileRegistrar.Registration;
import io.tallystream.cli.send.IdStore.IdRange;
import io.tallystream.client.ClientOptions;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.job.EarlierInput;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.LoadedJob;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.recovery.ClusterRecovery;
import io.tallystream.cluster.recovery.RecordExporter;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Lines;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

  private static final Duration MAX_PLANNING_WAIT = Duration.ofSeconds(3);

  /** The output of {@code --json}. The two counts are null if no leader answered. */
  record Result(
      long records,
      long acknowledged,
      @Nullable Long newRecords,
      @Nullable Long duplicateIds,
      long elapsedMillis) {}

  @Spec private CommandSpec command;

  @Parameters(
      paramLabel = "FILE",
      description = "The file, which may be gzip; - is standard input.")
  private Path file;

  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--assign-ids",
      description =
          "Give records without an id one from the file's first record and their row number.")
  private boolean assignIds;

  @Option(
      names = "--source-name",
      paramLabel = "NAME",
      description =
          "With --assign-ids, identify the file by this name instead of its first record.")
  private @Nullable String sourceName;

  @Option(
      names = "--billed-rows",
      paramLabel = "COUNT",
      description =
          "With --assign-ids, state that the first COUNT rows are billed already, and that all other unregistered rows are new usage.")
  private @Nullable Long billedRowCount;

  @Option(names = "--check", description = "Check the file, and send nothing.")
  private boolean checkOnly;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail after this long without an acknowledgement. Default: 60s.")
  private Duration timeout = Duration.ofMinutes(1);

  @Option(
      names = "--keep-hold",
      description =
          "After an export's records.csv, do not end the hold on billing that resolve-fork began.")
  private boolean keepHold;

  @Mixin private SenderOptions senderOptions;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (sourceName != null && !assignIds) {
      throw new ConfigurationException("--source-name needs --assign-ids");
    }
    if (billedRowCount != null && !assignIds) {
      throw new ConfigurationException("--billed-rows needs --assign-ids");
    }
    if (billedRowCount != null && billedRowCount < 0) {
      throw new ConfigurationException(
          "--billed-rows=%d must be at least 0".formatted(billedRowCount));
    }
    ClusterConfig config =
        (checkOnly ? directoryOption.openCluster() : directoryOption.openRunningCluster())
            .getConfig();
    LoadedJob job = JobLoader.loadJob(config.job());
    Schema schema = job.getSchemas().inputSchema();
    try (ChunkSpool spool = new ChunkSpool(schema);
        FileRows fileRows = new FileRows(spool)) {
      OptionalLong duplicateCount = OptionalLong.empty();
      if (checkOnly) {
        checkFile(file, schema, spool, fileRows, new CorrectionCheck(ids -> OptionalLong.empty()));
      } else {
        duplicateCount = sendFile(file, config, job, spool, fileRows);
        if (!keepHold && RecordExporter.isRecordsFile(file)) {
          endHold(config, /* keepsWindowsOpen= */ false);
        }
      }
      printResult(
          spool.getRecordCount(), duplicateCount, Duration.ofNanos(System.nanoTime() - startNanos));
    }
    if (!checkOnly && RecordExporter.isRecordsFile(file)) {
      sendConflicts(config, job);
    }
    return ExitCode.SUCCESS;
  }

  /** Sends the export's conflicts, or says how to send them once their originals are accepted. */
  private void sendConflicts(ClusterConfig config, LoadedJob job)
      throws IOException, InterruptedException {
    Path conflictsFile = file.resolveSibling(RecordExporter.CONFLICTS_FILE);
    if (!Files.exists(conflictsFile)) {
      return;
    }
    PrintWriter errors = command.commandLine().getErr();
    if (keepHold) {
      errors.printf("Send %s after the hold has ended.%n", conflictsFile);
      return;
    }
    try (ChunkSpool spool = new ChunkSpool(job.getSchemas().inputSchema());
        FileRows fileRows = new FileRows(spool)) {
      sendFile(conflictsFile, config, job, spool, fileRows);
      errors.printf(
          "%s: %d records acknowledged, which become rejects again.%n",
          conflictsFile, spool.getRecordCount());
    } catch (MalformedDataException refusal) {
      errors.println(refusal.getMessage());
    }
  }

  /** Parses the file into {@code spool}, and adds its records without an id to {@code fileRows}. */
  private void checkFile(
      Path path, Schema schema, ChunkSpool spool, FileRows fileRows, CorrectionCheck corrections)
      throws IOException, InterruptedException {
    try (InputFile input = new InputFile(path);
        ProgressBar progress = new ProgressBar(command.commandLine().getErr(), "Checking");
        SpoolWriter writer = new SpoolWriter(spool, schema, RecordExporter.isConflictsFile(path))) {
      RecordReader reader = new RecordReader(input.detectFormat(), input.getContent(), schema);
      if (assignIds) {
        reader.allowMissingIds(fileRows::addRow);
      }
      reader.setCorrectionListener(corrections::addCorrection);
      long recordCount = 0;
      for (Lines lines = reader.readLines(CHUNK_ROW_COUNT);
          lines.rows().getRowCount() > 0;
          lines = reader.readLines(CHUNK_ROW_COUNT)) {
        recordCount += lines.rows().getRowCount();
        writer.submitLines(lines);
        progress.updateProgress(input.getReadBytes(), input.getSizeBytes(), recordCount);
      }
      writer.awaitWrite();
      corrections.checkAddedCorrections();
      if (reader.getSkippedRejectCount() > 0) {
        command
            .commandLine()
            .getErr()
            .printf(
                Locale.ROOT,
                "Left out %,d rejects that keep their own ids and stay open. To bill them, export them with --bill-anyway.%n",
                reader.getSkippedRejectCount());
      }
    } catch (MalformedDataException invalid) {
      throw createRefusal(path, String.valueOf(invalid.getMessage()), invalid);
    }
  }

  /** Returns the number of records whose ids the cluster already had, if a leader answered. */
  private OptionalLong sendFile(
      Path path, ClusterConfig config, LoadedJob job, ChunkSpool spool, FileRows fileRows)
      throws IOException, InterruptedException {
    ClientOptions options = senderOptions.createClientOptions(config);
    AcceptedIds acceptedIds = new AcceptedIds(config, options.credential());
    checkFile(
        path,
        job.getSchemas().inputSchema(),
        spool,
        fileRows,
        new CorrectionCheck(ids -> acceptedIds.countIds(ids, Duration.ZERO)));
    if (RecordExporter.isConflictsFile(path)) {
      // A conflict that preceded its original would be billed instead of it.
      EarlierInput.waitUntilPlanned(config, timeout, acceptedIds::readPlanningDelayMillis);
      spool.startReading(AssignedIds.NONE);
      long missingCount = spool.getRecordCount() - acceptedIds.countDuplicates(spool).orElse(0);
      if (missingCount > 0) {
        throw new MalformedDataException(
            "%s: no leader has confirmed the original records of %d ids; send this file after %s and the senders' resends are billed (none of it was sent)"
                .formatted(path, missingCount, RecordExporter.RECORDS_FILE));
      }
    }
    NodeHttpClient httpClient =
        new NodeHttpClient(config, Principal.Kind.GATEWAY, options.credential());
    HoldPlan.Target target =
        new HoldPlan.Target(
            config,
            job,
            options.credential(),
            timeout,
            runs -> acceptedIds.countAccepted(runs, Duration.ZERO).orElse(0));
    SourceStore registry = new SourceRegistryClient(config, httpClient, timeout);
    FileRegistrar registrar =
        new FileRegistrar(
            registry,
            new ClusterIdStore(config, acceptedIds, timeout),
            fileRows,
            new Declaration(sourceName, billedRowCount));
    if (!keepHold && RecordExporter.isRecordsFile(path)) {
      // Only billing frees the log space that the export needs.
      endHold(config, /* keepsWindowsOpen= */ true);
    }
    try (ProgressBar progress = new ProgressBar(command.commandLine().getErr(), "Sending");
        SpoolSender sender = new SpoolSender(options, spool, timeout, progress)) {
      if (RecordExporter.isRecordsFile(path)) {
        sendCorrectedIds(config, sender, acceptedIds);
      }
      Registration registration;
      Optional<HoldPlan> holdPlan;
      do {
        registration = prepareRegistration(path, registrar);
        spool.startReading(registration.ids());
        // The entry of a refused file would cause the refusal of its sorted version.
        holdPlan = planHold(path, spool, target);
      } while (!registration.commitUpdate(registry));
      AssignedIds ids = registration.ids();
      spool.startReading(ids);
      OptionalLong duplicateCount = acceptedIds.countDuplicates(spool);
      spool.startReading(ids);
      // The wait lets a send that follows at once count these records as duplicates.
      acceptedIds.waitUntilAccepted(
          sender.sendRecords(job.pipeline().window().isPresent(), holdPlan), MAX_PLANNING_WAIT);
      return duplicateCount.stream().map(count -> count + ids.skippedCount()).findAny();
    }
  }

  private static Optional<HoldPlan> planHold(Path path, ChunkSpool spool, HoldPlan.Target target)
      throws IOException {
    try {
      return HoldPlan.planHold(path, spool, target);
    } catch (MalformedDataException refusal) {
      throw createRefusal(path, String.valueOf(refusal.getMessage()), refusal);
    }
  }

  /** Rejects the corrected ids that the cluster lacks, so that they leave no gap. */
  private void sendCorrectedIds(ClusterConfig config, SpoolSender sender, AcceptedIds acceptedIds)
      throws IOException, InterruptedException {
    List<IdRange> ranges =
        CorrectedIdsFile.readIds(file.resolveSibling(RecordExporter.CORRECTED_IDS_FILE));
    IdStore idStore = new ClusterIdStore(config, acceptedIds, timeout);
    long idCount = ranges.stream().mapToLong(IdRange::count).sum();
    if (idStore.countIds(ranges) == idCount) {
      return;
    }
    // The reject would conflict with a stored original.
    if (!waitForEarlierInput(config, acceptedIds)) {
      throw new ClusterException(
          "no leader planned the earlier input within %d s, so it is unknown which corrected ids the cluster has; repeat the command (nothing was sent)"
              .formatted(timeout.toSeconds()));
    }
    sender.sendRejectedIds(
        idStore.listMissingIds(ranges),
        "corrected before a fork; " + RecordExporter.REJECTS_FILE + " has the original");
  }

  /** Returns whether the send may continue. Held input is not planned, however long this waits. */
  private boolean waitForEarlierInput(ClusterConfig config, AcceptedIds acceptedIds) {
    return EarlierInput.waitUntilPlanned(
            config, keepHold ? MAX_PLANNING_WAIT : timeout, acceptedIds::readPlanningDelayMillis)
        || keepHold;
  }

  private static Registration prepareRegistration(Path path, FileRegistrar registrar)
      throws IOException {
    try {
      return registrar.prepareRegistration();
    } catch (MalformedDataException refusal) {
      throw createRefusal(path, String.valueOf(refusal.getMessage()), refusal);
    }
  }

  /** A sender need not have the administrator's credential, so a failure is only reported. */
  private void endHold(ClusterConfig config, boolean keepsWindowsOpen) {
    try {
      ClusterRecovery recovery = new ClusterRecovery(config);
      Optional<String> closeDate = recovery.findAwaitedClose();
      if (closeDate.isPresent()) {
        throw new MalformedDataException(
            "%s has records that followed the abandoned `period close %s`, and could change that period's totals; first repeat the commands that resolve-fork listed, or give them up with `tally cluster end-hold --keep-windows-open`"
                .formatted(file, closeDate.get()));
      }
      recovery.endHold(keepsWindowsOpen);
    } catch (ClusterException | ConfigurationException failure) {
      command
          .commandLine()
          .getErr()
          .printf(
              "If billing is held, run `tally cluster end-hold%s`: %s%n",
              keepsWindowsOpen ? " --keep-windows-open" : "", failure.getMessage());
    }
  }

  private static MalformedDataException createRefusal(Path path, String reason, Exception cause) {
    return new MalformedDataException("%s: %s (nothing was sent)".formatted(path, reason), cause);
  }

  private void printResult(long recordCount, OptionalLong duplicateCount, Duration elapsed) {
    PrintWriter output = command.commandLine().getOut();
    Long duplicates = duplicateCount.isPresent() ? Long.valueOf(duplicateCount.getAsLong()) : null;
    Long newRecords = duplicates == null ? null : Long.valueOf(recordCount - duplicates);
    if (json) {
      output.println(
          Json.formatJson(
              new Result(
                  recordCount,
                  checkOnly ? 0 : recordCount,
                  newRecords,
                  duplicates,
                  elapsed.toMillis())));
      return;
    }
    output.printf(
        Locale.ROOT,
        "%,d records %s in %.1f s.%n",
        recordCount,
        checkOnly ? "checked" : "acknowledged",
        elapsed.toMillis() / 1000.0);
    if (duplicates != null) {
      output.printf(Locale.ROOT, "%,d new, %,d with a duplicate id.%n", newRecords, duplicates);
      if (duplicates > 0) {
        output.println(
            "A duplicate id is not billed again. If its values differ, 'tally ledger rejects' lists the record.");
      }
    } else if (!checkOnly) {
      output.println("No leader answered, so the number of new records is unknown.");
    }
  }
}
