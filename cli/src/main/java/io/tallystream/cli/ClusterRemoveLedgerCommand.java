package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.ClusterResizer;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally cluster remove-ledger}. */
@Command(
    name = "remove-ledger",
    description =
        "Move a ledger node's shards to the others, and then remove it. It may be running or lost.",
    footer = {"  tally cluster remove-ledger ledger-1 --directory my-cluster"})
final class ClusterRemoveLedgerCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Parameters(paramLabel = "NAME", description = "The ledger node. Its name cannot be used again.")
  private String nodeName = "";

  @Override
  public Integer call() throws IOException {
    PrintWriter progress = command.commandLine().getErr();
    new ClusterResizer(directoryOption.directory).removeLedgerNode(nodeName, progress::println);
    progress.printf("Removed %s. Its data directory is no longer needed.%n", nodeName);
    return ExitCode.SUCCESS;
  }
}
