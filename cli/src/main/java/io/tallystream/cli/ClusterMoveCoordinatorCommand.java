package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.CoordinatorMover;
import io.tallystream.protocol.config.NodeSpec;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally cluster move-coordinator}. */
@Command(
    name = "move-coordinator",
    description =
        "Give a coordinator another address, without restarting any other node. Without options, that is its address in an edited cluster.conf, or else new ports on this machine.",
    footer = {
      "  tally cluster move-coordinator coordinator-1 --host 127.0.0.2 --directory my-cluster",
      "  tally cluster move-coordinator coordinator-1 --directory production"
    })
final class ClusterMoveCoordinatorCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Parameters(paramLabel = "NAME", description = "The coordinator.")
  private String nodeName = "";

  @Option(names = "--host", paramLabel = "HOST", description = "Its new address on this machine.")
  private @Nullable String host;

  @Option(names = "--node-port", paramLabel = "PORT", description = "Its new port for other nodes.")
  private @Nullable Integer nodePort;

  @Option(names = "--http-port", paramLabel = "PORT", description = "Its new HTTP port.")
  private @Nullable Integer httpPort;

  @Override
  public Integer call() throws IOException {
    NodeSpec moved =
        new CoordinatorMover(directoryOption.directory)
            .moveCoordinator(
                nodeName,
                new CoordinatorMover.Address(host, nodePort, httpPort),
                command.commandLine().getErr()::println);
    command.commandLine().getErr().printf("%s runs at %s.%n", nodeName, moved.getNodeEndpoint());
    return ExitCode.SUCCESS;
  }
}
