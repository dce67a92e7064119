package io.tallystream.cli.audit;

import io.tallystream.cli.common.ExitCode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tally ledger get}. */
@Command(
    name = "get",
    description =
        "Print the totals of a key, or of all keys that start with the given values. Exits with 1 if there are none.",
    footer = {
      "  tally ledger get 262011234567890 -d my-cluster",
      "  tally ledger get 262011234567890 2026-01-01 -d my-cluster --json"
    })
final class LedgerGetCommand extends ReadCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "VALUE",
      description = "The values of the job's key fields, in order.")
  private List<String> values = List.of();

  @Mixin private OutputNameOption outputName;

  LedgerGetCommand() {
    super(RowPrinter.Format.TABLE);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    if (outputName.findEventOutput(ledger).isPresent()) {
      throw createUsageError(
          "events have no key; read them with 'tally ledger export' or 'tally ledger follow'");
    }
    List<String> names = outputName.listKeyNames(ledger);
    if (values.size() > names.size()) {
      throw createUsageError(
          "got %d values, but the key fields are %s".formatted(values.size(), names));
    }
    List<String> conditions = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      conditions.add(
          "key."
              + names.get(index)
              + "="
              + URLEncoder.encode(values.get(index), StandardCharsets.UTF_8));
    }
    LedgerConnection.Table totals =
        ledger.readTable(outputName.addParameter("/v1/totals?" + String.join("&", conditions)));
    printTable(totals.batch(), totals.rows());
    if (totals.rows().getRowCount() == 0) {
      printNote("No such key as of batch " + totals.batch() + ".");
      return ExitCode.FAILURE;
    }
    return ExitCode.SUCCESS;
  }
}
