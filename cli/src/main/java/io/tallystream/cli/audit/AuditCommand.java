package io.tallystream.cli.audit;

import picocli.CommandLine.Command;

/** {@code tally audit}. */
@Command(
    name = "audit",
    description = "Account for every record.",
    footer = {
      "  tally audit reconcile --directory my-cluster",
      "  tally audit record 17 1 4711 --directory my-cluster"
    },
    subcommands = {AuditRecordCommand.class, AuditReconcileCommand.class, AuditGapsCommand.class})
public final class AuditCommand {}
