package io.tallystream.benchmarks.system;

import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A cluster that the benchmark created and removes again, or an existing one that it leaves. */
public final class ClusterUnderTest implements AutoCloseable {
  private final ClusterConfig config;
  private final @Nullable LocalCluster local;

  /** Present if the benchmark created the cluster. */
  private final @Nullable CleanupWatchdog watchdog;

  private volatile boolean logsRetained;
  private boolean closed;
  private @Nullable SSLSocketFactory readerTls;

  private ClusterUnderTest(
      ClusterConfig config, @Nullable LocalCluster local, @Nullable CleanupWatchdog watchdog) {
    this.config = config;
    this.local = local;
    this.watchdog = watchdog;
  }

  /** Creates a stopped cluster in a new subdirectory of {@code parentDirectory}. */
  public static ClusterUnderTest createCluster(
      Path parentDirectory, ClusterTemplate template, LaunchOptions launchOptions)
      throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "tally-bench-");
    try {
      LocalCluster local =
          LocalCluster.createCluster(directory, template.setForTests(true), launchOptions);
      return new ClusterUnderTest(local.getConfig(), local, new CleanupWatchdog(directory));
    } catch (RuntimeException failure) {
      Directories.deleteTree(directory);
      throw failure;
    }
  }

  /**
   * Opens a local cluster's directory, or the configuration file of a cluster that runs anywhere.
   */
  public static ClusterUnderTest openCluster(Path path, LaunchOptions launchOptions) {
    if (Files.isRegularFile(path)) {
      return new ClusterUnderTest(requireTestCluster(ClusterConfig.readFile(path)), null, null);
    }
    LocalCluster local = LocalCluster.openCluster(path, launchOptions);
    return new ClusterUnderTest(requireTestCluster(local.getConfig()), local, null);
  }

  /** Opens a cluster whose nodes the caller never starts. */
  public static ClusterUnderTest openCluster(Path path) {
    return openCluster(path, new LaunchOptions(node -> List.of(), node -> List.of()));
  }

  /** Also asks the workers, because another cluster may listen at the addresses in the file. */
  private static ClusterConfig requireTestCluster(ClusterConfig config) {
    if (!config.isForTests()) {
      throw new ConfigurationException(
          "the cluster of %s was not created for tests, and generated usage would stay in its ledger; create one with 'tally cluster start --for-tests' or 'tally cluster init --for-tests'"
              .formatted(config.file()));
    }
    // A feed machine has only the gateway's credential, and the checker only the reader's.
    Principal gateway = new Principal(Kind.GATEWAY, CredentialStore.DEFAULT_NAME);
    boolean hasGateway =
        config.credentialsDirectory() != null
            && Files.exists(config.getCredentialStore().getFile(gateway));
    NodeHttpClient client = new NodeHttpClient(config, hasGateway ? Kind.GATEWAY : Kind.READER);
    for (var query : client.startQueries(config.spec().getNodes(Role.WORKER), "/health")) {
      String clusterId =
          query.join().map(health -> health.path("cluster_id").asText()).orElse(null);
      if (clusterId != null && !clusterId.equals(config.spec().clusterId())) {
        throw new ConfigurationException(
            "a worker at an address in %s has cluster_id=%s, expected %s"
                .formatted(config.file(), clusterId, config.spec().clusterId()));
      }
    }
    return config;
  }

  /** Returns the sockets with which to read the ledger and metrics, or null without TLS. */
  public synchronized @Nullable SSLSocketFactory getReaderTls() {
    Credential credential =
        readerTls == null ? getConfig().readClientCredential(Kind.READER) : null;
    if (credential != null) {
      readerTls = credential.createSslContext().getSocketFactory();
    }
    return readerTls;
  }

  /** Returns the file of the credential with which the feed sends, or null without TLS. */
  public @Nullable String findGatewayFile() {
    Principal gateway = new Principal(Kind.GATEWAY, CredentialStore.DEFAULT_NAME);
    return getConfig().credentialsDirectory() == null
        ? null
        : getConfig().getCredentialStore().getFile(gateway).toString();
  }

  /** Returns whether the benchmark created the cluster. */
  public boolean isTemporary() {
    return watchdog != null;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public ClusterSpec getSpec() {
    return config.spec();
  }

  /** Returns the manager of the node processes, unless the cluster was given as a file. */
  public Optional<LocalCluster> findLocalCluster() {
    return Optional.ofNullable(local);
  }

  public List<Endpoint> listEndpoints(Role role, Function<NodeSpec, Endpoint> selector) {
    return getSpec().getNodes(role).stream().map(selector).toList();
  }

  /** Makes {@link #close} keep the nodes' logs, and returns their directory. */
  public Path retainLogs() {
    logsRetained = true;
    return config.file().resolveSibling("logs");
  }

  @Override
  public synchronized void close() throws IOException {
    if (local != null && watchdog != null && !closed) {
      removeCluster(local, logsRetained ? config.dataRoot() : config.file().resolveSibling(""));
      watchdog.close();
      closed = true;
    }
  }

  /** Stops {@code cluster}, and deletes {@code directory} and its ledger's database schema. */
  static void removeCluster(LocalCluster cluster, Path directory) throws IOException {
    cluster.stopCluster();
    Directories.deleteTree(directory);
    if (cluster.getConfig().ledgerDatabase() != null) {
      cluster.getConfig().ledgerDatabase().dropSchema();
    }
  }
}
