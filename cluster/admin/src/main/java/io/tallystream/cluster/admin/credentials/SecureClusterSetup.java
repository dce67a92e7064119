package io.tallystream.cluster.admin.credentials;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.job.JobFiles;
import io.tallystream.postgresql.Database;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Prepares the files of a cluster that uses TLS. Repeating a step changes no usable key. */
public final class SecureClusterSetup {
  public static final String BUNDLES_DIRECTORY_NAME = "hosts";

  private SecureClusterSetup() {}

  /** Creates the credentials of a new cluster, or those of the nodes added to an existing one. */
  public static void createMissingCredentials(ClusterConfig config) throws IOException {
    CredentialStore store = config.getCredentialStore();
    if (!store.exists()) {
      store.createAuthority(config.spec().clusterId());
    }
    store.completeAuthority();
    List<Principal> principals = new ArrayList<>(CredentialStore.DEFAULT_PRINCIPALS);
    config.spec().nodes().forEach(node -> principals.add(CredentialStore.getPrincipal(node)));
    store.issueInitialCredentials(principals, config.spec());
  }

  /**
   * Copies the job's JAR files and, for several hosts, the ledger's password file into a new
   * cluster's directory, and makes {@code template} name the copies.
   */
  public static void copyInputFiles(ClusterConfig planned, ClusterTemplate template)
      throws IOException {
    Path directory = planned.file().resolveSibling("");
    template.setBaseDirectory(directory).setJob(JobFiles.copyJars(planned.job(), directory));
    Database database = planned.ledgerDatabase();
    // A file that is absent here may exist on the ledger's hosts.
    if (database != null
        && database.passwordFile() != null
        && Files.exists(database.passwordFile())
        && hasSeveralHosts(planned)) {
      Path copy = directory.resolve("ledger.password");
      OwnerOnlyFiles.writeBytes(copy, Files.readAllBytes(database.passwordFile()));
      template.setLedgerDatabase(new Database(database.url(), copy));
    }
  }

  public static boolean hasSeveralHosts(ClusterConfig config) {
    return config.spec().nodes().stream().map(NodeSpec::host).distinct().count() > 1;
  }

  /**
   * Writes {@code hosts/HOST} beside the configuration file for each host: all that its nodes need,
   * and no other secret. Returns the parent directory.
   */
  public static Path writeHostBundles(ClusterConfig config) throws IOException {
    Path root = config.file().resolveSibling(BUNDLES_DIRECTORY_NAME);
    CredentialStore store = config.getCredentialStore();
    String configText = Files.readString(config.file());
    for (NodeSpec node : config.spec().nodes()) {
      Path bundle = root.resolve(node.host());
      OwnerOnlyFiles.writeText(bundle.resolve(ClusterConfig.FILE_NAME), configText);
      store.copyNodeFiles(
          node, new CredentialStore(bundle.resolve(CredentialStore.DIRECTORY_NAME)));
      for (Path jar : config.job().classpath()) {
        copyIfInside(config, jar, bundle);
      }
      Database database = config.ledgerDatabase();
      if (node.role() == Role.LEDGER && database != null && database.passwordFile() != null) {
        copyIfInside(config, database.passwordFile(), bundle);
      }
    }
    return root;
  }

  /** Puts the current list into the existing bundles, so that a host installed from one has it. */
  static void updateBundledRevocations(ClusterConfig config) throws IOException {
    for (String host : config.spec().nodes().stream().map(NodeSpec::host).distinct().toList()) {
      Path bundle = config.file().resolveSibling(BUNDLES_DIRECTORY_NAME).resolve(host);
      config
          .getCredentialStore()
          .copyRevocations(new CredentialStore(bundle.resolve(CredentialStore.DIRECTORY_NAME)));
    }
  }

  /** A file outside the cluster's directory has the same absolute path on every host. */
  private static void copyIfInside(ClusterConfig config, Path file, Path bundle)
      throws IOException {
    Path directory = config.file().resolveSibling("");
    if (file.normalize().startsWith(directory) && Files.exists(file)) {
      OwnerOnlyFiles.writeBytes(
          bundle.resolve(directory.relativize(file.normalize())), Files.readAllBytes(file));
    }
  }
}
