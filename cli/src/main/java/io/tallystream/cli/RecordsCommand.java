package io.tallystream.cli;

import io.tallystream.cli.audit.RecordsGetCommand;
import picocli.CommandLine.Command;

/** {@code tally records}. */
@Command(
    name = "records",
    description = "List, export and reverse the billed records in the archive.",
    footer = "  tally records get 262011234567890 --directory my-cluster",
    subcommands = {
      RecordsGetCommand.class,
      RecordsExportCommand.class,
      RecordsReverseCommand.class
    })
final class RecordsCommand {
  private RecordsCommand() {}
}
