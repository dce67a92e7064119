package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.common.DirectoryOption;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options and the output of a command that prints rows from the ledger. */
abstract class ReadCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "table, csv, jsonl (an object per row), json (one object) or parquet.")
  private RowPrinter.@Nullable Format format;

  @Option(names = "--json", description = "The same as --format json.")
  private boolean json;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail once the cluster has been unavailable for this long. Default: 10s.")
  private Duration timeout = Duration.ofSeconds(10);

  private final RowPrinter.Format defaultFormat;

  ReadCommand(RowPrinter.Format defaultFormat) {
    this.defaultFormat = defaultFormat;
  }

  /** Returns the exit code. */
  abstract int runCommand(LedgerConnection ledger) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    return runCommand(new LedgerConnection(directoryOption.openCluster().getConfig(), timeout));
  }

  Path getDirectory() {
    return directoryOption.getDirectory();
  }

  Duration getTimeout() {
    return timeout;
  }

  RowPrinter.Format getFormat() {
    return json ? RowPrinter.Format.JSON : Objects.requireNonNullElse(format, defaultFormat);
  }

  /** Unlike {@code System.out}, this stream reports a closed pipe or a full disk. */
  static OutputStream openStandardOutput() {
    return new FileOutputStream(FileDescriptor.out);
  }

  void printTable(long batch, Columns rows) throws IOException {
    RowPrinter printer = new RowPrinter(getFormat(), rows.getSchema(), batch, openStandardOutput());
    printer.printRows(rows);
    printer.finishOutput();
  }

  /** Prints a line on standard error. */
  void printNote(String text) {
    command.commandLine().getErr().println(text);
  }

  ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }

  /** Returns {@code rows} with integer fields appended, whose cells the caller sets. */
  static Columns appendFields(Columns rows, String... names) {
    List<Field> fields = new ArrayList<>(rows.getSchema().fields());
    for (String name : names) {
      fields.add(Field.ofInteger(name));
    }
    Columns extended = new Columns(new Schema(fields), rows.getRowCount());
    extended.addRows(rows.getRowCount());
    for (int field = 0; field < rows.getSchema().getFieldCount(); field++) {
      for (int row = 0; row < rows.getRowCount(); row++) {
        extended.copyCell(field, row, rows, field, row);
      }
    }
    return extended;
  }
}
