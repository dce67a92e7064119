package io.tallystream.cluster.security;

import io.tallystream.cluster.LocalCluster;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.process.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Prepares the files of a cluster that uses TLS. Repeating a step changes no existing key. */
public final class SecureClusterSetup {
  private SecureClusterSetup() {}

  /** Creates the credentials of a new cluster, or those of the nodes added to an existing one. */
  public static void createMissingCredentials(ClusterConfig config) throws IOException {
    CredentialStore store = config.getCredentialStore();
    if (!store.exists()) {
      store.createAuthority(config.spec().clusterId());
    }
    List<Principal> principals = new ArrayList<>(CredentialStore.DEFAULT_PRINCIPALS);
    config.spec().nodes().forEach(node -> principals.add(CredentialStore.getPrincipal(node)));
    store.issueInitialCredentials(principals, config.spec());
  }

  /**
   * Writes {@code hosts/HOST} beside the configuration file for each host: all that its nodes need,
   * and no other secret. Returns the parent directory.
   */
  public static Path writeHostBundles(ClusterConfig config) throws IOException {
    Path root = config.file().resolveSibling("hosts");
    CredentialStore store = config.getCredentialStore();
    String configText = Files.readString(config.file());
    for (NodeSpec node : config.spec().nodes()) {
      Path bundle = root.resolve(node.host());
      OwnerOnlyFiles.writeText(bundle.resolve(LocalCluster.CONFIG_FILE_NAME), configText);
      store.copyNodeFiles(
          node, new CredentialStore(bundle.resolve(CredentialStore.DIRECTORY_NAME)));
    }
    return root;
  }
}
