package io.tallystream.cluster.config;

import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigUtil;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Edits the {@code nodes} of a configuration file, and keeps its layout and comments. */
public final class NodeEntries {
  /** An object without nested ones, with its comma, and with its lines if it is alone on them. */
  private static final Pattern ENTRY =
      Pattern.compile(
          "(?m)^[ \\t]*(nodes\\s*\\+=\\s*)?\\{[^{}]*}[ \\t]*,?[ \\t]*\\R?|\\{[^{}]*}[ \\t]*,?");

  static final String FIRST_LEDGER_NODES_KEY = "first_ledger_nodes";

  private NodeEntries() {}

  /** Adds {@code node}. Call it in {@link ConfigLock#runEdit}. */
  public static void appendEntry(Path file, NodeSpec node) throws IOException {
    String edited =
        readText(file, node.role()).stripTrailing() + "\nnodes += " + formatEntry(node) + "\n";
    ConfigParser.parseRoot(file, ConfigFactory.parseString(edited));
    OwnerOnlyFiles.rewriteText(file, edited);
  }

  /**
   * Replaces the entry of {@code node}, and changes no other node. Call it in {@link
   * ConfigLock#runEdit}.
   */
  public static void replaceEntry(Path file, NodeSpec node) throws IOException {
    ClusterSpec spec = ClusterConfig.readFile(file).spec();
    List<NodeSpec> expectedNodes =
        spec.nodes().stream()
            .map(other -> other.name().equals(node.name()) ? node : other)
            .toList();
    SpecValidator.validateSpec(spec.withNodes(expectedNodes));
    // A second host changes the default domain of every node.
    for (List<NodeSpec> rewritten : List.of(List.of(node), expectedNodes)) {
      String edited = Files.readString(file);
      for (NodeSpec entry : rewritten) {
        edited =
            edited.replaceAll(
                "\\{[^{}]*\\bname\"?\\s*[=:]\\s*\"?%s(?![\\w.-])[^{}]*}"
                    .formatted(Pattern.quote(entry.name())),
                Matcher.quoteReplacement(formatEntry(entry)));
      }
      if (hasNodes(file, edited, expectedNodes)) {
        OwnerOnlyFiles.rewriteText(file, edited);
        return;
      }
    }
    throw new ConfigurationException(
        "cannot edit the entry of %s in %s; edit it by hand, and repeat the command without an address"
            .formatted(node.name(), file));
  }

  private static String formatEntry(NodeSpec node) {
    return "{ name = %s, role = %s, host = %s, node_port = %d, http_port = %d%s, domain = %s }"
        .formatted(
            node.name(),
            ClusterConfig.formatRole(node.role()),
            ConfigUtil.quoteString(node.host()),
            node.nodePort(),
            node.httpPort(),
            node.role() == Role.WORKER ? ", site_port = " + node.sitePort() : "",
            ConfigUtil.quoteString(node.domain()));
  }

  /** Returns a text in which a change of the nodes of {@code role} keeps the shard count. */
  private static String readText(Path file, Role role) throws IOException {
    ClusterSpec spec = ClusterConfig.readFile(file).spec();
    String text = Files.readString(file);
    return role != Role.LEDGER || !spec.firstLedgerNames().isEmpty()
        ? text
        : "%s\n%s = %s\n"
            .formatted(text.stripTrailing(), FIRST_LEDGER_NODES_KEY, spec.listFirstLedgerNames());
  }

  /** Deletes the entry of {@code name}, or returns false if no single deletion removes just it. */
  public static boolean deleteEntry(Path file, String name) throws IOException {
    return ConfigLock.runEdit(file, () -> deleteLockedEntry(file, name));
  }

  private static boolean deleteLockedEntry(Path file, String name) throws IOException {
    ClusterSpec spec = ClusterConfig.readFile(file).spec();
    List<NodeSpec> expectedNodes =
        spec.nodes().stream().filter(node -> !node.name().equals(name)).toList();
    String text = readText(file, spec.findNode(name).map(NodeSpec::role).orElse(Role.WORKER));
    Matcher entry = ENTRY.matcher(text);
    while (entry.find()) {
      if (entry.group().contains(name)) {
        String edited = text.substring(0, entry.start()) + text.substring(entry.end());
        if (hasNodes(file, edited, expectedNodes)) {
          OwnerOnlyFiles.rewriteText(file, edited);
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasNodes(Path file, String text, List<NodeSpec> expectedNodes) {
    try {
      return ConfigParser.parseRoot(file, ConfigFactory.parseString(text))
          .spec()
          .nodes()
          .equals(expectedNodes);
    } catch (ConfigException | ConfigurationException invalid) {
      return false;
    }
  }
}
