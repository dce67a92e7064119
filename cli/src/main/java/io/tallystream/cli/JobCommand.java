package io.tallystream.cli;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.KeyBound;
import io.tallystream.cli.audit.SessionStartCheck;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cli.send.InputFile;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.admin.job.LookupTableReader;
import io.tallystream.cluster.admin.job.LookupTableUpload;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.formats.FormulaEscape;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.metering.SessionTotalsJob;
import io.tallystream.metering.admin.CycleDayUpload;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tally job}. */
@Command(
    name = "job",
    description = "Show or change a running cluster's job.",
    footer = "  tally job status --directory my-cluster",
    subcommands = {
      JobCommand.Status.class,
      JobCommand.Upgrade.class,
      JobCommand.Load.class,
      JobCommand.Export.class,
      SealKeysCommand.class
    })
final class JobCommand {
  private JobCommand() {}

  private static void printStatus(JobStatus status, JobClientOptions options) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s, version %d, from batch %d"
            .formatted(status.job(), status.version(), status.firstBatch()));
    if (!status.jarHash().isEmpty()) {
      lines.add("JAR SHA-256 " + status.jarHash());
    }
    status.parameters().forEach((name, value) -> lines.add("option %s=%s".formatted(name, value)));
    for (JobStatus.Table table : status.lookupTables()) {
      lines.add(
          "lookup table %s %s: %s"
              .formatted(
                  table.name(),
                  table.toDefinition().getSchema().fields().stream().map(Field::name).toList(),
                  table.version() == 0 ? "never loaded" : "loaded in batch " + table.version()));
    }
    for (JobStatus.Table table : status.unjoinedTables()) {
      lines.add(
          "lookup table %s: loaded in batch %d, not joined by this version"
              .formatted(table.name(), table.version()));
    }
    status
        .pendingCommands()
        .forEach(type -> lines.add("pending: a %s command awaits a batch".formatted(type)));
    options.printResult(status, String.join("\n", lines));
  }

  @Command(
      name = "status",
      description = "Show the job's version, options and lookup tables.",
      footer = "  tally job status --directory my-cluster")
  static final class Status implements Runnable {
    @Mixin private JobClientOptions options;

    @Override
    public void run() {
      printStatus(options.createClient().getStatus(), options);
    }
  }

  @Command(
      name = "upgrade",
      description =
          "Switch the job's code or options at a batch boundary and keep its state. An incompatible change is refused.",
      footer = {
        "  tally job upgrade --directory my-cluster --job-jar target/my-job.jar",
        "  tally job upgrade --directory my-cluster --job-option max_record_age=P35D"
      })
  static final class Upgrade implements Callable<Integer> {
    @Mixin private JobClientOptions options;

    @Option(names = "--job-jar", paramLabel = "FILE", description = "The new code.")
    private @Nullable Path jarFile;

    @Option(names = "--job", paramLabel = "NAME", description = "The job's class, if it changes.")
    private @Nullable String jobName;

    @Option(
        names = "--job-option",
        paramLabel = "NAME=VALUE",
        description = "Set an option, or remove it with an empty value. The others stay.")
    private Map<String, String> parameterChanges = new TreeMap<>();

    @Option(
        names = "--drop-table",
        paramLabel = "TABLE",
        description =
            "Delete a lookup table that the new version does not join. Otherwise it is kept.")
    private List<String> droppedTableNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (jarFile == null
          && jobName == null
          && parameterChanges.isEmpty()
          && droppedTableNames.isEmpty()) {
        throw new ConfigurationException("give --job-jar, --job, --job-option or --drop-table");
      }
      JobClient client = options.createClient();
      List<String> boundNames =
          Stream.of(KeyBound.CLOSED_THROUGH, SessionTotalsJob.SESSIONS_CLOSED_THROUGH)
              .filter(parameterChanges::containsKey)
              .toList();
      if (!boundNames.isEmpty()) {
        // A leader of release 0.4 does not report that an upgrade closes keys.
        client.waitBeforeClosingKeys(String.join(" and ", boundNames));
      }
      new SessionStartCheck(options.getConfig(), options.getTimeout(), client)
          .checkParameterChanges(parameterChanges);
      client.waitForUpgrade(
          client.upgradeJob(
              client.getStatus(), jobName, jarFile, parameterChanges, droppedTableNames));
      printStatus(client.getStatus(), options);
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "load",
      description = "Load a new version of a lookup table. All of it takes effect in one batch.",
      footer = "  tally job load cycle_days cycle-days.csv --directory my-cluster")
  static final class Load implements Callable<Integer> {
    @Mixin private JobClientOptions options;

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name in the job.")
    private String tableName;

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "CSV or JSON Lines; - is standard input.")
    private Path file;

    @Option(names = "--merge", description = "Keep the keys that the file does not list.")
    private boolean merge;

    @Option(
        names = "--allow-shrink",
        description = "Replace the table even if the file lacks some of its keys, or has no rows.")
    private boolean allowShrink;

    @Option(
        names = "--retroactive",
        description =
            "For cycle_days: let a row with a past effective_date, or none, correct the day of a listed or billed subscriber.")
    private boolean retroactive;

    @Override
    public Integer call() throws IOException {
      if (merge && allowShrink) {
        throw new ConfigurationException("give either --merge or --allow-shrink");
      }
      LookupTableUpload.Mode replaceMode =
          allowShrink
              ? LookupTableUpload.Mode.REPLACE_ALLOWING_SHRINK
              : LookupTableUpload.Mode.REPLACE;
      JobClient client = options.createClient();
      LookupTableUpload.Result result;
      try (InputFile input = new InputFile(file)) {
        LookupTableUpload.Mode mode = merge ? LookupTableUpload.Mode.MERGE : replaceMode;
        if (CycleDayUpload.isCycleDayTable(client.getStatus(), tableName)) {
          result =
              new CycleDayUpload(
                      client,
                      options.createTotalsReader(),
                      input
                          .detectFormat()
                          .openReader(input.getContent(), CycleDayUpload.FILE_SCHEMA))
                  .uploadRows(mode, retroactive);
        } else if (retroactive) {
          throw new ConfigurationException(
              "--retroactive applies only to cycle_days of period-totals");
        } else {
          LookupTableUpload upload = new LookupTableUpload(client, tableName);
          result =
              upload.uploadRows(
                  input
                      .detectFormat()
                      .openReader(input.getContent(), upload.getTable().getSchema()),
                  mode);
        }
      }
      client.waitUntilVisible(result.version());
      options.printResult(
          result,
          "Loaded %d rows into %s, in effect from batch %d."
              .formatted(result.rowCount(), result.table(), result.version()));
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "export",
      description =
          "Print a lookup table in the form that 'job load' reads: CSV, or JSON Lines with --json.",
      footer = "  tally job export cycle_days --directory my-cluster > cycle-days.csv")
  static final class Export implements Callable<Integer> {
    @Mixin private JobClientOptions options;

    @Parameters(paramLabel = "TABLE", description = "The table's name in the job.")
    private String tableName;

    @Override
    public Integer call() throws IOException {
      LookupTableReader reader = options.createClient().openTable(tableName);
      Schema schema = reader.getTable().toDefinition().getSchema();
      TextFormat format = options.isJson() ? TextFormat.JSON_LINES : TextFormat.CSV;
      // The header keeps the plain field names wherever it can.
      AtomicBoolean marksColumns = new AtomicBoolean();
      if (format == TextFormat.CSV
          && schema.fields().stream().anyMatch(field -> field.type() == FieldType.STRING)) {
        reader.readRows(
            rows -> marksColumns.set(marksColumns.get() || FormulaEscape.needsMarkedColumns(rows)));
      }
      FileOutputStream output = new FileOutputStream(FileDescriptor.out);
      RowWriter writer =
          marksColumns.get()
              ? format.openRoundTripWriter(output, schema)
              : format.openWriter(output, schema);
      long rowCount = reader.readRows(writer::writeRows);
      writer.flush();
      options.printNote(
          reader.getTable().version() == 0
              ? "%s was never loaded.".formatted(tableName)
              : "Exported %d rows of %s, in effect from batch %d."
                  .formatted(rowCount, tableName, reader.getTable().version()));
      return ExitCode.SUCCESS;
    }
  }
}
