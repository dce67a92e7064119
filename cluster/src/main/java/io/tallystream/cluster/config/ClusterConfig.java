package io.tallystream.cluster.config;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A validated configuration file. All paths are absolute.
 *
 * @param dataRoot the parent of the nodes' data directories
 * @param jvmOptions by role, options that follow and so override the computed ones
 */
public record ClusterConfig(
    Path file, ClusterSpec spec, JobConfig job, Path dataRoot, Map<Role, List<String>> jvmOptions) {
  /** Reads {@code file}, or throws {@link ConfigurationException}. */
  public static ClusterConfig readFile(Path file) {
    return ConfigParser.parseFile(file.toAbsolutePath().normalize());
  }

  /** Returns the name of {@code role} in files, node names and output. */
  public static String formatRole(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the node {@code name}, or throws {@link ConfigurationException}. */
  public NodeSpec getNode(String name) {
    return spec.findNode(name)
        .orElseThrow(
            () -> new ConfigurationException("%s has no node named %s".formatted(file, name)));
  }

  public Path getDataDirectory(String nodeName) {
    return dataRoot.resolve(nodeName);
  }
}
