package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.cli.common.ExitCode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tally ledger export}. */
@Command(
    name = "export",
    description = "Write every key's totals as of one batch, as CSV by default.",
    footer = "  tally ledger export -d my-cluster --output totals.csv")
final class LedgerExportCommand extends ReadCommand {
  @Mixin private OutputOption outputOption;

  LedgerExportCommand() {
    super(RowPrinter.Format.CSV);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    outputOption.writeOutput(
        output -> {
          try (LedgerConnection.RowSource source = outputOption.openRows(ledger, "/v1/totals")) {
            RowPrinter printer =
                new RowPrinter(getFormat(), source.schema(), source.batch(), output);
            for (Columns page = new Columns(source.schema(), 0);
                source.readPage(page);
                page.clear()) {
              printer.printRows(page);
            }
            printer.finishOutput();
            printNote(
                "Exported %d rows as of batch %d."
                    .formatted(printer.getRowCount(), source.batch()));
          }
        });
    return ExitCode.SUCCESS;
  }
}
