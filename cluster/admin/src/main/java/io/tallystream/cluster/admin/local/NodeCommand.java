package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.node.NodeMain;
import io.tallystream.cluster.process.JvmDefaults;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.process.Cgroup;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the {@code java} command line of a node. */
public final class NodeCommand {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCommand.class);
  private static final String DIRECTIVES_NAME = "compiler-directives.json";

  private NodeCommand() {}

  /**
   * Returns the command for {@code nodeName}, which shares this machine with its host's nodes.
   *
   * @param hasOwnCgroup whether no other node shares the memory limit of this process's cgroup
   */
  public static List<String> createForHost(
      ClusterConfig config, String nodeName, boolean hasOwnCgroup, List<String> extraOptions) {
    NodeSpec node = config.getNode(nodeName);
    List<NodeSpec> localNodes =
        listNodesSharingMemory(
            config.spec().nodes(),
            node,
            hasOwnCgroup ? Cgroup.listGroups().stream().findFirst() : Optional.empty());
    JvmSizing sizing = new JvmSizing(MachineLimits.readLimits(), localNodes);
    sizing.checkLimits(config.spec().nodes().size());
    return createCommand(config, node, sizing, extraOptions);
  }

  static List<NodeSpec> listNodesSharingMemory(
      List<NodeSpec> nodes, NodeSpec node, Optional<Cgroup> ownGroup) {
    return ownGroup.filter(group -> group.readMemoryLimitBytes() < Long.MAX_VALUE).isPresent()
        ? List.of(node)
        : nodes.stream().filter(other -> other.host().equals(node.host())).toList();
  }

  static List<String> createCommand(
      ClusterConfig config, NodeSpec node, JvmSizing sizing, List<String> extraOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getProcessMarker(config, node.name()));
    // The JVM's own messages belong in the node's log, which is standard error.
    command.addAll(
        List.of(
            "-XX:+DisplayVMOutputToStderr", "-Xlog:disable", "-Xlog:all=warning,cds*=off:stderr"));
    List<String> userOptions =
        new ArrayList<>(config.jvmOptions().getOrDefault(node.role(), List.of()));
    userOptions.addAll(extraOptions);
    command.addAll(sizing.createOptions(node.role(), userOptions));
    if (!sizing.isLean(node.role())) {
      command.addAll(writeCompilerDirectives(config.dataRoot()));
    }
    command.addAll(listClassArchiveOptions());
    command.addAll(userOptions);
    command.add(JvmDefaults.CHARSET_OPTION);
    command.addAll(List.of("-cp", getClasspath(node.role()), NodeMain.class.getName()));
    command.addAll(List.of(config.file().toString(), node.name()));
    return command;
  }

  /** Returns an argument that tells this node's process from one that reuses its process id. */
  static String getProcessMarker(ClusterConfig config, String nodeName) {
    return "-Dtallystream.node=" + nodeName + "@" + config.spec().clusterId();
  }

  /** Returns the options that use the file. They only add speed, so a full disk is no error. */
  static List<String> writeCompilerDirectives(Path directory) {
    Path file = directory.resolve(DIRECTIVES_NAME);
    try (InputStream directives = NodeCommand.class.getResourceAsStream(DIRECTIVES_NAME)) {
      OwnerOnlyFiles.writeBytes(file, directives.readAllBytes());
    } catch (IOException failure) {
      LOGGER.warn(
          "Starting without compiler directives: cannot write {}: {}", file, failure.toString());
      return List.of();
    }
    return List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:CompilerDirectivesFile=" + file);
  }

  /** The launcher script creates its class data archive with the nodes' classpath. */
  private static List<String> listClassArchiveOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:SharedArchiveFile="))
        .toList();
  }

  private static String getClasspath(Role role) {
    String classpath =
        System.getProperty("tallystream.nodeClasspath", System.getProperty("java.class.path"));
    if (role != Role.WORKER) {
      classpath += File.pathSeparator + System.getProperty("tallystream.archiveClasspath", "");
    }
    return Arrays.stream(classpath.split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
