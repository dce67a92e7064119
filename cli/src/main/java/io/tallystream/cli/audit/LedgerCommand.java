package io.tallystream.cli.audit;

import picocli.CommandLine.Command;

/** {@code tally ledger}. */
@Command(
    name = "ledger",
    description = "Read totals, changes and rejected records.",
    footer = {
      "  tally ledger get 262011234567890 --directory my-cluster",
      "  tally ledger export --directory my-cluster --output totals.csv"
    },
    subcommands = {
      LedgerGetCommand.class,
      LedgerExportCommand.class,
      LedgerFollowCommand.class,
      LedgerRejectsCommand.class,
      LedgerDismissCommand.class
    })
public final class LedgerCommand {}
