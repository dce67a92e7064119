package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cli.common.InputSchemas;
import io.tallystream.cli.common.SenderOptions;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.cli.records.RecordReverser;
import io.tallystream.cli.send.ChunkSpool.AssignedIds;
import io.tallystream.cli.send.FileRegistrar.Declaration;
import io.tallystream.cli.send.FileRegistrar.Registration;
import io.tallystream.client.ClientOptions;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.LoadedJob;
import io.tallystream.cluster.process.Json;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Lines;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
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

  private static final Duration FIRST_WELCOME_TIMEOUT = Duration.ofSeconds(1);

  /** {@code duplicateCount} counts the ids that the cluster already had, if a leader answered. */
  private record Outcome(OptionalLong duplicateCount, boolean published) {}

  /** {@code mayBeTruncated} is true if the last value of the file may lack its end. */
  private record CheckResult(boolean hasUnknownField, boolean mayBeTruncated) {}

  /** The output of {@code --json}. The two counts are null if no leader answered. */
  record Result(
      long records,
      long acknowledged,
      boolean published,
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

  @Option(
      names = "--replace",
      description =
          "With --source-name, reverse the records that were sent under that name, and bill this file instead.")
  private boolean replace;

  @Option(
      names = "--allow-rejects",
      description =
          "With --replace, reverse the earlier file even if rows of this one are rejected, and so are in no total.")
  private boolean allowsRejects;

  @Option(
      names = "--complete",
      description = "State that a CSV file is complete although its last line has no line break.")
  private boolean isComplete;

  @Option(
      names = "--min-event-time",
      paramLabel = "DATE",
      description =
          "State the job's current min_event_time, for a site that reaches no leader. With too late a date, older rows may be rejected as late.")
  private @Nullable LocalDate minEventDate;

  @Option(names = "--check", description = "Check the file, and send nothing.")
  private boolean checkOnly;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail after this long without an acknowledgement. Default: 60s.")
  private Duration timeout = Duration.ofMinutes(1);

  @Option(
      names = "--publication-timeout",
      paramLabel = "DURATION",
      description =
          "Wait this long for the acknowledged records to be published, and resend any that are lost. Default: 15s.")
  private Duration publicationTimeout = Duration.ofSeconds(15);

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
    if (replace && (sourceName == null || (billedRowCount != null && billedRowCount != 0))) {
      throw new ConfigurationException(
          "--replace needs --assign-ids and --source-name, and excludes --billed-rows other than 0");
    }
    if (billedRowCount != null && billedRowCount < 0) {
      throw new ConfigurationException(
          "--billed-rows=%d must be at least 0".formatted(billedRowCount));
    }
    ClusterConfig config =
        (checkOnly ? directoryOption.openCluster() : directoryOption.openRunningCluster())
            .getConfig();
    LoadedJob job = JobLoader.loadJob(config.job());
    if (!checkOnly && !senderOptions.confirmInputSchema(config, FIRST_WELCOME_TIMEOUT)) {
      waitForInputSchema(config, job);
    }
    Schema schema = senderOptions.readInputSchema(config);
    try (ChunkSpool spool = new ChunkSpool(schema);
        FileRows fileRows = new FileRows(spool);
        RecordPrefixes prefixes = new RecordPrefixes()) {
      Outcome outcome = new Outcome(OptionalLong.empty(), false);
      if (checkOnly) {
        checkNotTruncated(checkFileOffline(job, spool, fileRows));
      } else {
        outcome = sendFile(file, config, job, spool, fileRows, prefixes);
      }
      printResult(
          spool.getRecordCount(), outcome, Duration.ofNanos(System.nanoTime() - startNanos));
    }

    return ExitCode.SUCCESS;
  }

  /** First reports the errors of the file as {@code --check} does, unless it is a pipe. */
  private void waitForInputSchema(ClusterConfig config, LoadedJob job)
      throws IOException, InterruptedException {
    String outcome = "nothing was sent";
    if (!InputFile.isPipe(file)) {
      try (ChunkSpool spool = new ChunkSpool(senderOptions.readInputSchema(config));
          FileRows fileRows = new FileRows(spool)) {
        checkFileOffline(job, spool, fileRows);
        outcome = "0 of %d records are acknowledged".formatted(spool.getRecordCount());
      } catch (MalformedDataException invalid) {
        throw new MalformedDataException(
            invalid.getMessage() + "; no node answered, so the fields are those of cluster.conf",
            invalid);
      }
    }
    try {
      senderOptions.waitForInputSchema(config, timeout);
    } catch (TimeoutException unanswered) {
      throw new ClusterException(unanswered.getMessage() + "; " + outcome, unanswered);
    }
  }

  private void checkNotTruncated(CheckResult checked) {
    if (checked.mayBeTruncated() && !isComplete) {
      throw new MalformedDataException(
          "%s: its last line has no line break, so its writer may not have finished the last value; send it again once that line has ended, or give --complete if nothing is missing (nothing was sent)"
              .formatted(file));
    }
  }

  private CheckResult checkFileOffline(LoadedJob job, ChunkSpool spool, FileRows fileRows)
      throws IOException, InterruptedException {
    return checkFile(
        file,
        job,
        spool,
        fileRows,
        /* prefixes= */ null,
        new CorrectionCheck(ids -> 0),
        correction -> {});
  }

  /** Parses the file into {@code spool}, and adds its records without an id to {@code fileRows}. */
  private CheckResult checkFile(
      Path path,
      LoadedJob job,
      ChunkSpool spool,
      FileRows fileRows,
      @Nullable RecordPrefixes prefixes,
      CorrectionCheck corrections,
      Consumer<RecordReader.Correction> correctionListener)
      throws IOException, InterruptedException {
    Schema schema = spool.getSchema();
    try (InputFile input = new InputFile(path);
        ProgressBar progress = new ProgressBar(command.commandLine().getErr(), "Checking");
        SpoolWriter writer = new SpoolWriter(spool, schema)) {
      TextFormat format = input.detectFormat();
      RecordReader reader = new RecordReader(format, input.getContent(), schema);
      reader.setInitialSchema(job.getSchemas().inputSchema());
      if (assignIds) {
        reader.allowMissingIds(fileRows::addRow);
      }
      reader.setCorrectionListener(correctionListener.andThen(corrections::addCorrection));
      long recordCount = 0;
      for (Lines lines = reader.readLines(CHUNK_ROW_COUNT);
          lines.rows().getRowCount() > 0;
          lines = reader.readLines(CHUNK_ROW_COUNT)) {
        recordCount += lines.rows().getRowCount();
        if (prefixes != null) {
          prefixes.addRecords(lines.rows());
        }
        writer.submitLines(lines);
        progress.updateProgress(input.getReadBytes(), input.getSizeBytes(), recordCount);
      }
      writer.awaitWrite();
      // A file for a job with windows is sent in time order, so its later row could be billed.
      if (prefixes != null && spool.getChunkCount() > 1) {
        DistinctIds.checkRepeatedIds(spool, SpoolSender.computeBucketRowCount(spool));
      }
      corrections.checkAddedCorrections();
      if (reader.getSkippedRejectCount() > 0) {
        command
            .commandLine()
            .getErr()
            .printf(
                Locale.ROOT,
                "Left out %,d rejects that keep their own ids or have no values, and stay open. To bill the former, export them with --bill-anyway, or again once the archive has their batches; fill in the latter.%n",
                reader.getSkippedRejectCount());
      }
      return new CheckResult(
          reader.hasUnknownField(),
          format == TextFormat.CSV && recordCount > 0 && input.hasUnterminatedLine());
    } catch (MalformedDataException invalid) {
      throw createRefusal(path, String.valueOf(invalid.getMessage()), invalid);
    }
  }

  private Outcome sendFile(
      Path path,
      ClusterConfig config,
      LoadedJob job,
      ChunkSpool spool,
      FileRows fileRows,
      RecordPrefixes prefixes)
      throws IOException, InterruptedException {
    ClientOptions options = senderOptions.createClientOptions(config);
    AcceptedIds acceptedIds = new AcceptedIds(config, options.credential());
    IdStore ids = new ClusterIdStore(config, acceptedIds, timeout);
    NodeHttpClient httpClient =
        new NodeHttpClient(config, Principal.Kind.GATEWAY, options.credential());
    BilledOriginalCheck originals =
        new BilledOriginalCheck(
            config,
            acceptedIds,
            httpClient,
            spool,
            timeout,
            command.commandLine().getErr()::println);
    CheckResult checked =
        checkFile(
            path,
            job,
            spool,
            fileRows,
            job.pipeline().window().isPresent() ? prefixes : null,
            new CorrectionCheck(ids::countIds),
            originals::addCorrection);
    boolean hasOwnIds = fileRows.getRowCount() < spool.getRecordCount();
    if (hasOwnIds) {
      checkNotTruncated(checked);
    }
    if (checked.hasUnknownField()) {
      fileRows.markUnknownField();
      senderOptions.requireCurrentSchema(config, timeout);
    }

    originals.omitCorrections();
    HoldPlan.Target target =
        new HoldPlan.Target(
            config,
            job,
            options.credential(),
            timeout,
            Optional.ofNullable(minEventDate)
                .map(date -> date.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli()),
            runs -> acceptedIds.countAccepted(runs, Duration.ZERO).orElse(0));
    SourceStore registry = new SourceRegistryClient(config, httpClient, timeout);
    ReplacementNames names = new ReplacementNames(registry);
    if (!assignIds && !HoldPlan.isSiteCredential(options.credential())) {
      checkAddedIdsAtOnce(
          path,
          new SourceRegistryClient(config, httpClient, Duration.ZERO),
          fileRows,
          spool,
          acceptedIds);
    }
    if (replace) {
      checkReplaceable(spool, fileRows);
    } else if (sourceName != null && fileRows.getRowCount() > 0) {
      names.checkCurrentName(sourceName, "nothing was sent");
    }

    try (ArchivedJob archive = replace ? ArchivedJob.openCluster(config, timeout) : null;
        ProgressBar progress = new ProgressBar(command.commandLine().getErr(), "Sending");
        SpoolSender sender = new SpoolSender(options, spool, timeout, progress)) {
      Optional<FileReplacement> replacement;
      Declaration declaration;
      Registration registration;
      Optional<HoldPlan> holdPlan;
      do {
        replacement =
            archive == null
                ? Optional.empty()
                : Optional.of(planReplacement(config, archive, registry, ids, fileRows));
        declaration =
            replacement
                .map(FileReplacement::createDeclaration)
                .orElse(new Declaration(sourceName, billedRowCount));
        registration =
            prepareRegistration(
                path, new FileRegistrar(registry, ids, fileRows, declaration), checked);
        if (fileRows.getRowCount() > 0) {
          checkHashedFields(new InputSchemas(config, options.credential()), spool.getSchema());
        }
        spool.startReading(registration.ids());
        // The entry of a refused file would cause the refusal of its sorted version.
        holdPlan = planHold(path, spool, prefixes, target, sender);
      } while (!(replacement.isPresent()
          ? replacement.get().commitAndReverse(registration, spool)
          : registration.commitUpdate(registry)));
      FileRegistrar registrar = new FileRegistrar(registry, ids, fileRows, declaration);
      if (registration.update().isPresent()) {
        registrar.updateFilterShards();
      }
      AssignedIds assignedIds = registration.ids();
      spool.startReading(assignedIds);
      OptionalLong duplicateCount = acceptedIds.countDuplicates(spool);
      boolean mayReuseIds = hasOwnIds && !duplicateCount.equals(OptionalLong.of(0));
      boolean published = false;
      for (Optional<AssignedIds> unsentIds = Optional.of(assignedIds); unsentIds.isPresent(); ) {
        spool.startReading(unsentIds.get());
        published =
            sender.sendRecords(
                job.pipeline().window().isPresent(), holdPlan, publicationTimeout, mayReuseIds);
        unsentIds = published ? registrar.findLostRows(unsentIds.get()) : Optional.empty();
      }
      originals.checkOutcome(published);
      String sentName = fileRows.getRowCount() > 0 ? declaration.sourceName() : null;
      checkNotReplaced(
          sentName,
          published || replace
              ? Optional.ofNullable(sentName).flatMap(names::findSuccessor)
              : findSuccessorAtOnce(config, httpClient, sentName));
      if (replacement.isPresent()) {
        replacement.get().finishReplacement(assignedIds.stream());
      }
      return new Outcome(
          duplicateCount.stream()
              .map(count -> count + assignedIds.skippedCount() + originals.getOmittedCount())
              .findAny(),
          published);
    }
  }

  /** A file with ids needs no leader, so it is compared with the registry only if one answers. */
  private static void checkAddedIdsAtOnce(
      Path path, SourceStore registry, FileRows fileRows, ChunkSpool spool, AcceptedIds acceptedIds)
      throws IOException {
    // Equal rows can be separate usage, so a single one counts only if it is a quarter of this
    // file.
    int minMatchCount = spool.getRecordCount() > 4 ? 2 : 1;
    boolean hasRegisteredRows;
    try {
      hasRegisteredRows =
          new FileSummaries(registry, fileRows, RecordReader.NO_ID)
              .hasRowsWithAddedIds(minMatchCount);
    } catch (ClusterException unanswered) {
      return;
    }
    if (hasRegisteredRows && !hasOnlyDuplicates(spool, acceptedIds)) {
      MalformedDataException refusal = FileRefusals.createIdentifiedCopy();
      throw createRefusal(path, String.valueOf(refusal.getMessage()), refusal);
    }
  }

  private static boolean hasOnlyDuplicates(ChunkSpool spool, AcceptedIds acceptedIds)
      throws IOException {
    spool.startReading(AssignedIds.NONE);
    return acceptedIds.countDuplicates(spool).equals(OptionalLong.of(spool.getRecordCount()));
  }

  /** A schema from a worker's welcome does not say which fields the file's ids derive from. */
  private static void checkHashedFields(InputSchemas schemas, Schema usedSchema) {
    int usedCount = usedSchema.getInitialFields().getFieldCount();
    int expectedCount = schemas.findSchema().orElse(usedSchema).getInitialFields().getFieldCount();
    if (usedCount != expectedCount) {
      throw new ClusterException(
          "the job that cluster.conf names has %d input fields, but the cluster started with %d; run the command again (nothing was sent)"
              .formatted(usedCount, expectedCount));
    }
  }

  /** Acknowledged rows are saved, so their send succeeds even if no leader answers. */
  private static Optional<String> findSuccessorAtOnce(
      ClusterConfig config, NodeHttpClient httpClient, @Nullable String sentName) {
    ReplacementNames names =
        new ReplacementNames(new SourceRegistryClient(config, httpClient, Duration.ZERO));
    try {
      return Optional.ofNullable(sentName).flatMap(names::findSuccessor);
    } catch (ClusterException unanswered) {
      return Optional.empty();
    }
  }

  private static void checkNotReplaced(@Nullable String sentName, Optional<String> successor) {
    if (successor.isPresent()) {
      throw new ClusterException(
          "--source-name=%s was replaced by '%s' during this send. Its rows are reversed or rejected, but those that arrived after the replacement and before finalize-upgrade had finished may be billed; repeat 'tally send --replace' with the file that should be billed"
              .formatted(sentName, successor.get()));
    }
  }

  private void checkReplaceable(ChunkSpool spool, FileRows fileRows) {
    if (fileRows.getRowCount() == 0 || fileRows.getRowCount() != spool.getRecordCount()) {
      throw new MalformedDataException(
          "%s: --replace needs at least one record, and none with its own id; use 'tally records reverse --file' (nothing was sent)"
              .formatted(file));
    }
  }

  private FileReplacement planReplacement(
      ClusterConfig config, ArchivedJob archive, SourceStore registry, IdStore ids, FileRows rows)
      throws IOException {
    return new FileReplacement(
        new FileReplacement.Target(
            config,
            timeout,
            registry,
            ids,
            new RecordReverser(archive, config, timeout, registry),
            command.commandLine().getErr()::println),
        new FileReplacement.Request(
            Objects.requireNonNull(sourceName), billedRowCount != null, allowsRejects),
        rows);
  }

  private static Optional<HoldPlan> planHold(
      Path path,
      ChunkSpool spool,
      RecordPrefixes prefixes,
      HoldPlan.Target target,
      SpoolSender sender)
      throws IOException {
    try {
      return HoldPlan.planHold(path, spool, prefixes, target, sender::setWindowOrder);
    } catch (MalformedDataException refusal) {
      throw createRefusal(path, String.valueOf(refusal.getMessage()), refusal);
    }
  }

  private Registration prepareRegistration(Path path, FileRegistrar registrar, CheckResult checked)
      throws IOException {
    Registration registration;
    try {
      registration = registrar.prepareRegistration();
      if (assignIds) {
        registrar.checkAddedIds();
      }
    } catch (MalformedDataException refusal) {
      throw createRefusal(path, String.valueOf(refusal.getMessage()), refusal);
    }
    // The values of a registered version are already fixed.
    if (registration.update().isPresent()) {
      checkNotTruncated(checked);
    }
    return registration;
  }

  private static MalformedDataException createRefusal(Path path, String reason, Exception cause) {
    return new MalformedDataException("%s: %s (nothing was sent)".formatted(path, reason), cause);
  }

  private void printResult(long recordCount, Outcome outcome, Duration elapsed) {
    OptionalLong duplicateCount = outcome.duplicateCount();
    PrintWriter output = command.commandLine().getOut();
    Long duplicates = duplicateCount.isPresent() ? Long.valueOf(duplicateCount.getAsLong()) : null;
    Long newRecords = duplicates == null ? null : Long.valueOf(recordCount - duplicates);
    if (json) {
      output.println(
          Json.formatJson(
              new Result(
                  recordCount,
                  checkOnly ? 0 : recordCount,
                  outcome.published(),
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
    if (!checkOnly && !outcome.published()) {
      output.println(
          "Their publication is not confirmed yet. Keep the file, and send it again after a restore or a reported loss.");
    }
  }
}
