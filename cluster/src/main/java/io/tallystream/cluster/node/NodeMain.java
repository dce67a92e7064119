package io.tallystream.cluster.node;

import io.tallystream.cluster.config.ClusterConfig;
import java.nio.file.Path;

/** The entry point of a node process. Its arguments are the configuration file and the name. */
public final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    ClusterConfig config = ClusterConfig.readFile(Path.of(arguments[0]));
    throw new UnsupportedOperationException("No role for " + config.getNode(arguments[1]));
  }
}
