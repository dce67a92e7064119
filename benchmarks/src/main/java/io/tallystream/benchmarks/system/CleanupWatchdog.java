package io.tallystream.benchmarks.system;

import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Removes a temporary cluster if this process dies without running its shutdown hooks, as it does
 * on SIGKILL. A shell waits on a pipe from this process, and runs {@link #main} when it closes.
 */
public final class CleanupWatchdog implements AutoCloseable {
  private final Process shell;

  CleanupWatchdog(Path clusterDirectory) throws IOException {
    List<String> command = new ArrayList<>(Commands.createSessionPrefix());
    command.addAll(List.of("sh", "-c", "read -r line; exec \"$@\"", "sh"));
    command.addAll(Commands.createJavaCommand(CleanupWatchdog.class, List.of()));
    command.add(clusterDirectory.toAbsolutePath().toString());
    shell =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    ClusterUnderTest.removeCluster(
        LocalCluster.openCluster(directory, LaunchOptions.DEFAULT), directory);
  }

  /** Cancels the cleanup. */
  @Override
  public void close() {
    shell.destroyForcibly().onExit().join();
  }
}
