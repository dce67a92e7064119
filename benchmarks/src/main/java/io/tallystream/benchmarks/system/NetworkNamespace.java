package io.tallystream.benchmarks.system;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a benchmark in a new network namespace, so that its firewall rules affect nothing else and
 * end with it. It needs {@code unshare}, {@code ip} and {@code nft}, but not root.
 */
public final class NetworkNamespace {
  private static final String OUTER_NAMESPACE_PROPERTY = "tallystream.outerNetworkNamespace";

  private NetworkNamespace() {}

  /** Returns whether {@link #runInside} started this process. */
  public static boolean isInside() throws IOException {
    String outerNamespace = System.getProperty(OUTER_NAMESPACE_PROPERTY);
    return outerNamespace != null && !outerNamespace.equals(readNamespaceId());
  }

  /** Runs {@code mainClass} with this JVM's options in a new namespace; returns its exit status. */
  public static int runInside(Class<?> mainClass, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(createPrefix());
    List<String> jvmOptions =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    jvmOptions.add("-D" + OUTER_NAMESPACE_PROPERTY + "=" + readNamespaceId());
    command.addAll(Commands.createJavaCommand(mainClass, jvmOptions));
    command.addAll(arguments);
    Process child = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  child.destroy();
                  child.onExit().join();
                }));
    return child.waitFor();
  }

  /** Throws if this machine cannot create a namespace with a firewall. */
  public static void checkSupport() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(createPrefix());
    command.addAll(List.of("nft", "list", "ruleset"));
    try {
      Commands.runCommand(command, "");
    } catch (IOException failure) {
      throw new IOException(
          "the isolate fault needs user namespaces, iproute2 and nftables: " + failure.getMessage(),
          failure);
    }
  }

  private static List<String> createPrefix() {
    String script = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && exec \"$@\"";
    return List.of("unshare", "--map-root-user", "--net", "sh", "-c", script, "sh");
  }

  private static String readNamespaceId() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }
}
