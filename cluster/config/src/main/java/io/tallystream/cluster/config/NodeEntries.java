package io.tallystream.cluster.config;

import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigFactory;
import io.tallystream.protocol.config.NodeSpec;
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

  private NodeEntries() {}

  /** Deletes the entry of {@code name}, or returns false if no single deletion removes just it. */
  public static boolean deleteEntry(Path file, String name) throws IOException {
    List<NodeSpec> expectedNodes =
        ClusterConfig.readFile(file).spec().nodes().stream()
            .filter(node -> !node.name().equals(name))
            .toList();
    String text = Files.readString(file);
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
