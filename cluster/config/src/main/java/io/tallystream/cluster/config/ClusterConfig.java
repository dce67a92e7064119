package io.tallystream.cluster.config;

import io.tallystream.postgresql.Database;
import io.tallystream.postgresql.DatabaseUrl;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.AdminSecret;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.store.StoreUrls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A validated configuration file. All paths are absolute.
 *
 * @param dataRoot the parent of the nodes' data directories
 * @param jvmOptions by role, options that follow and so override the computed ones
 * @param credentialsDirectory null for a cluster without TLS, which listens on loopback only
 * @param ledgerDatabase null for the built-in ledger
 * @param archiveUrl the archive that a cluster without one starts, or empty
 */
public record ClusterConfig(
    Path file,
    ClusterSpec spec,
    JobConfig job,
    Path dataRoot,
    Map<Role, List<String>> jvmOptions,
    @Nullable Path credentialsDirectory,
    @Nullable Database ledgerDatabase,
    String archiveUrl) {
  public static final String FILE_NAME = "cluster.conf";

  /** The mark is part of the id because no edit can give existing data another id. */
  public static final String TEST_CLUSTER_ID_PREFIX = "for-tests-";

  /** Reads {@code file}, or throws {@link ConfigurationException}. */
  public static ClusterConfig readFile(Path file) {
    return ConfigParser.parseFile(file.toAbsolutePath().normalize());
  }

  /** Returns the database at {@code url}, or throws {@link ConfigurationException}. */
  public static Database parseDatabase(String url, @Nullable Path passwordFile) {
    try {
      return new Database(new DatabaseUrl(url), passwordFile);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException(String.valueOf(invalid.getMessage()), invalid);
    }
  }

  /** Returns the normalized URL of an archive, or throws {@link ConfigurationException}. */
  public static String parseArchiveUrl(String url) {
    try {
      return StoreUrls.normalizeUrl(url);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException("archive: " + invalid.getMessage(), invalid);
    }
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

  /** Returns the credential files, or throws {@link ConfigurationException} without TLS. */
  public CredentialStore getCredentialStore() {
    if (credentialsDirectory == null) {
      throw new ConfigurationException(
          "%s does not use TLS; add the line `credentials = credentials` and run `tally cluster init`"
              .formatted(file));
    }
    return new CredentialStore(credentialsDirectory);
  }

  /** Returns the default credential of {@code kind} for a command, or null without TLS. */
  public @Nullable Credential readClientCredential(Principal.Kind kind) {
    return readCredential(new Principal(kind, CredentialStore.DEFAULT_NAME));
  }

  /** Returns the credential of {@code principal}, or null without TLS. */
  public @Nullable Credential readCredential(Principal principal) {
    try {
      return credentialsDirectory == null ? null : getCredentialStore().readCredential(principal);
    } catch (IOException unusable) {
      Throwable cause = unusable.getCause();
      // A host that has just booted may have a wrong clock, which is no configuration error.
      if (cause instanceof CertificateNotYetValidException
          || cause instanceof CertificateExpiredException) {
        throw new UncheckedIOException(
            new IOException(
                unusable.getMessage() + "; this host's clock says " + Instant.now(), cause));
      }
      throw new ConfigurationException(String.valueOf(unusable.getMessage()), unusable);
    }
  }

  /** Returns this configuration with its job's definition, for which it reads the JAR files. */
  public ClusterConfig withJobDefinition() throws IOException {
    return new ClusterConfig(
        file,
        spec.withJobDefinition(job.readDefinition()),
        job,
        dataRoot,
        jvmOptions,
        credentialsDirectory,
        ledgerDatabase,
        archiveUrl);
  }

  public ClusterConfig withJob(JobConfig replacement) {
    return new ClusterConfig(
        file,
        spec,
        replacement,
        dataRoot,
        jvmOptions,
        credentialsDirectory,
        ledgerDatabase,
        archiveUrl);
  }

  /** Returns the secret for admin requests without TLS. Its file may not exist yet. */
  public AdminSecret getAdminSecret() {
    return new AdminSecret(file.resolveSibling("admin.secret"));
  }

  /** Returns whether the cluster was created for tests, so that it may receive generated usage. */
  public boolean isForTests() {
    return spec.clusterId().startsWith(TEST_CLUSTER_ID_PREFIX);
  }

  /** Returns the URL of the node's HTTP port, without a trailing slash. */
  public String getHttpUrl(NodeSpec node) {
    return (credentialsDirectory == null ? "http://" : "https://") + node.getHttpEndpoint();
  }

  public Path getDataDirectory(String nodeName) {
    return dataRoot.resolve(nodeName);
  }
}
