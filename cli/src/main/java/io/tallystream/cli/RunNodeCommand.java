package io.tallystream.cli;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.NodeCommand;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.node.NodeMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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

  @Override
  public Integer call() throws IOException {
    String execFile = System.getProperty(EXEC_FILE_PROPERTY);
    if (execFile == null) {
      NodeMain.main(new String[] {configFile.toString(), nodeName});
    } else {
      Files.write(
          Path.of(execFile),
          NodeCommand.createForHost(ClusterConfig.readFile(configFile), nodeName));
    }
    return ExitCode.SUCCESS;
  }
}
