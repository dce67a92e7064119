package io.tallystream.cluster.admin.local;

import io.tallystream.protocol.config.NodeSpec;
import java.util.List;
import java.util.function.Function;

/**
 * Additions to the command that starts a node.
 *
 * @param commandPrefix a command such as {@code taskset -c 0,1}; it must exec its arguments, so
 *     that the JVM keeps its process id
 * @param jvmOptions options that follow and so override all others
 */
public record LaunchOptions(
    Function<NodeSpec, List<String>> commandPrefix, Function<NodeSpec, List<String>> jvmOptions) {
  public static final LaunchOptions DEFAULT =
      new LaunchOptions(node -> List.of(), node -> List.of());
}
