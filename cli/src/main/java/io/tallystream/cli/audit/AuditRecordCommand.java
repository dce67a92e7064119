package io.tallystream.cli.audit;

import io.tallystream.cli.common.ExitCode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tally audit record}. */
@Command(
    name = "record",
    description =
        "Print the one batch that holds a record, and whether it was billed. Exits with 1 if no visible batch does.",
    footer = "  tally audit record 17 1 4711 -d my-cluster")
final class AuditRecordCommand extends ReadCommand {
  @Parameters(index = "0", paramLabel = "SITE", description = "The record's site_id.")
  private long siteId;

  @Parameters(index = "1", paramLabel = "STREAM", description = "Its stream_id.")
  private long streamId;

  @Parameters(index = "2", paramLabel = "SEQUENCE", description = "Its sequence.")
  private long sequence;

  AuditRecordCommand() {
    super(RowPrinter.Format.TABLE);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    LedgerConnection.Table record =
        ledger.readTable(LedgerConnection.RECORDS_PATH + siteId + "/" + streamId + "/" + sequence);
    printTable(record.batch(), record.rows());
    return ExitCode.SUCCESS;
  }
}
