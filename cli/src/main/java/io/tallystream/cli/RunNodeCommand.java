package io.tallystream.cli;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.NodeCommand;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.node.NodeMain;
import io.tallystream.runtime.net.Sockets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code tally node}. A JVM cannot change its own heap size or collector, so this command writes
 * the node's command line to a file that the launcher script names and then executes.
 */
@Command(
    name = "node",
    description = "Run one node in the foreground, for systemd, containers and several machines.",
    footer = "  tally node --config /etc/tallystream/cluster.conf --name worker-0")
final class RunNodeCommand implements Callable<Integer> {
  private static final String EXEC_FILE_PROPERTY = "tallystream.execFile";

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration file.")
  private Path configFile;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The node's name in it.")
  private String nodeName;

  @Option(
      names = "--listen-address",
      paramLabel = "ADDRESS",
      description =
          "Bind this address, such as 0.0.0.0, instead of the node's host, which peers and clients still use.")
  private @Nullable String listenAddress;

  @Option(
      names = "--own-cgroup",
      description =
          "No other node runs in this cgroup, as in a systemd unit or a container, so do not divide its memory limit among the host's nodes.")
  private boolean hasOwnCgroup;

  @Override
  public Integer call() throws IOException {
    String execFile = System.getProperty(EXEC_FILE_PROPERTY);
    Map<String, String> properties =
        listenAddress == null ? Map.of() : Map.of(Sockets.LISTEN_ADDRESS_PROPERTY, listenAddress);
    if (execFile == null) {
      properties.forEach(System::setProperty);
      NodeMain.main(new String[] {configFile.toString(), nodeName});
    } else {
      Files.write(
          Path.of(execFile),
          NodeCommand.createForHost(
              ClusterConfig.readFile(configFile),
              nodeName,
              hasOwnCgroup,
              properties.entrySet().stream()
                  .map(entry -> "-D" + entry.getKey() + "=" + entry.getValue())
                  .toList()));
    }
    return ExitCode.SUCCESS;
  }
}
