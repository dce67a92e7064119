package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.ClusterResizer;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally cluster add-ledger}. */
@Command(
    name = "add-ledger",
    description = "Add a ledger node to a running cluster, and wait until it holds its shards.",
    footer = {
      "  tally cluster add-ledger --directory my-cluster",
      "  tally cluster add-ledger ledger-3 --directory production"
    })
final class ClusterAddLedgerCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description =
          "A running ledger node that cluster.conf lists. Default: start a new one on this machine.")
  private @Nullable String nodeName;

  @Override
  public Integer call() throws IOException {
    String addedName = new ClusterResizer(directoryOption.directory).addNode(Role.LEDGER, nodeName);
    command.commandLine().getErr().printf("Added %s.%n", addedName);
    return ExitCode.SUCCESS;
  }
}
