package io.tallystream.cluster.admin.credentials;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.security.CredentialReloader;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.CertificateAuthority;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import io.tallystream.runtime.security.RecentClients;
import io.tallystream.runtime.security.RevocationList;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Replaces the authority of a running cluster. A step first checks that every node has loaded the
 * previous step's credential, so that any two nodes always trust each other. No step locks out an
 * active client. Each step can be repeated after an interruption.
 */
public final class AuthorityRotation {
  /** The steps, in order. */
  public enum Step {
    /** Creates the new authority, and adds its certificate to every credential file. */
    START,
    /**
     * Lets the new authority issue the clients' credentials again, and the nodes' once the active
     * clients use theirs. Both authorities stay trusted.
     */
    SWITCH,
    /** Removes the previous authority's certificate from every credential file. */
    FINISH
  }

  private static final int MAX_NAMED_CLIENTS = 20;

  /** A node checks its credential file every 5 s. */
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(12);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final ClusterConfig config;
  private final CredentialStore store;
  private final Path nextAuthorityFile;

  private final boolean locksOutClients;

  private AuthorityRotation(ClusterConfig config, boolean locksOutClients) {
    this.locksOutClients = locksOutClients;
    this.config = config;
    store = config.getCredentialStore();
    nextAuthorityFile = store.getNextAuthorityFile();
  }

  /**
   * Rewrites the files in the administrator's directory, including those under hosts/.
   *
   * @param locksOutClients whether to proceed while clients use the previous authority
   * @return a description of the clients for which {@link Step#SWITCH} must be repeated, if any
   */
  public static Optional<String> runStep(ClusterConfig config, Step step, boolean locksOutClients)
      throws IOException {
    AuthorityRotation rotation = new AuthorityRotation(config, locksOutClients);
    Optional<String> outdatedClients = Optional.empty();
    Path lockPath = rotation.store.directory().resolve(".rotation.lock");
    try (FileChannel lockFile =
        FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockFile.lock();
      Credential authority = rotation.store.readAuthority().credential();
      switch (step) {
        case START -> rotation.startRotation(authority);
        case SWITCH -> outdatedClients = rotation.switchAuthority(authority);
        case FINISH -> rotation.finishRotation(authority);
      }
      if (Files.exists(config.file().resolveSibling(SecureClusterSetup.BUNDLES_DIRECTORY_NAME))) {
        SecureClusterSetup.writeHostBundles(config);
      }
      return outdatedClients;
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot rotate the authority: " + failure.getMessage(), failure);
    }
  }

  private void startRotation(Credential authority) throws IOException, GeneralSecurityException {
    if (!Files.exists(nextAuthorityFile)) {
      if (!authority.otherAuthorities().isEmpty()) {
        throw new ConfigurationException(
            "the previous rotation is incomplete; run its step finish first");
      }
      // A subject of its own lets every TLS library tell the two authorities apart.
      String name = config.spec().clusterId() + "." + Instant.now().getEpochSecond();
      OwnerOnlyFiles.writeText(
          nextAuthorityFile, CertificateAuthority.createAuthority(name).credential().formatPem());
    }
    Credential next = Credential.readFile(nextAuthorityFile);
    if (next.certificate().equals(authority.certificate())) {
      throw new ConfigurationException("the step switch was interrupted; repeat it");
    }
    writeTrustedAuthorities(authority, List.of(authority.certificate(), next.certificate()));
  }

  private Optional<String> switchAuthority(Credential authority)
      throws IOException, GeneralSecurityException {
    if (authority.otherAuthorities().isEmpty()) {
      throw new ConfigurationException("no rotation is in progress; run the step start first");
    }
    if (Files.exists(nextAuthorityFile)) {
      Credential next = Credential.readFile(nextAuthorityFile);
      String certificateText = Credential.formatCertificate(next.certificate());
      waitForNodes("trust the new authority", text -> text.contains(certificateText));
      store.writeAuthority(next.withAuthorities(authority.listAuthorities()));
      Files.delete(nextAuthorityFile);
    }
    // A node cannot verify a list of the previous authority after the step finish.
    publishList(List.of());
    reissueCredentials(holder -> !holder.kind().isNode());
    // A client with a file from before the step start cannot verify a node's new certificate.
    Optional<String> outdatedClients =
        groupOutdatedHolders().isEmpty() ? Optional.empty() : describeOutdatedClients();
    if (outdatedClients.isEmpty()) {
      reissueCredentials(holder -> true);
    }
    return outdatedClients;
  }

  private void finishRotation(Credential authority) throws IOException, GeneralSecurityException {
    if (Files.exists(nextAuthorityFile) || !groupOutdatedHolders().isEmpty()) {
      throw new ConfigurationException("the step switch is incomplete; run it first");
    }
    String certificateText = Credential.formatCertificate(authority.certificate());
    waitForNodes("use a credential of the new authority", text -> text.startsWith(certificateText));
    if (!authority.otherAuthorities().isEmpty()) {
      Optional<String> outdatedClients = describeOutdatedClients();
      if (outdatedClients.isPresent()) {
        throw new ClusterException(
            "nothing was changed, because %s; give them their new files and repeat this command, or add --lock-out-clients"
                .formatted(outdatedClients.get()));
      }
      if (fetchFeatureLevel() >= FeatureLevel.LEVEL_5) {
        // The list reaches the archive, so that no restore trusts the previous authority again.
        publishList(authority.otherAuthorities());
      }
    }
    writeTrustedAuthorities(authority, List.of(authority.certificate()));
  }

  /** A node that has lost its data directory may not know the cluster's level yet. */
  private int fetchFeatureLevel() {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    int maxLevel = FeatureLevel.BASE_LEVEL;
    for (NodeSpec node : config.spec().getNodes(Role.COORDINATOR)) {
      int level =
          client
              .fetchFeatureLevel(node)
              .orElseThrow(
                  () ->
                      new ClusterException(
                          "nothing was changed, because %s did not report its feature level; start it, and repeat this command"
                              .formatted(node.name())));
      maxLevel = Math.max(maxLevel, level);
    }
    return maxLevel;
  }

  private void publishList(List<X509Certificate> retiredAuthorities) throws IOException {
    List<String> unconfirmedNodes =
        RevocationPublisher.publishList(config, List.of(), retiredAuthorities).unconfirmedNodes();
    if (!unconfirmedNodes.isEmpty()) {
      throw new ClusterException(
          "%s did not confirm the new authority's revocation list; start them, and repeat this command"
              .formatted(String.join(", ", unconfirmedNodes)));
    }
  }

  private void reissueCredentials(Predicate<Principal> isSelected)
      throws IOException, GeneralSecurityException {
    for (Map.Entry<Instant, List<Principal>> holders : groupOutdatedHolders().entrySet()) {
      List<Principal> selected = holders.getValue().stream().filter(isSelected).toList();
      if (!selected.isEmpty()) {
        store.issueCredentials(
            selected, config.spec(), Duration.between(Instant.now(), holders.getKey()));
      }
    }
  }

  private Optional<String> describeOutdatedClients() throws IOException {
    if (locksOutClients) {
      return Optional.empty();
    }
    Set<String> holders =
        new OutdatedClientFinder(config)
            .listClients(store.readAuthority().credential().certificate());
    return holders.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%d clients have used the previous authority's credentials in the last %d minutes (%s%s)"
                .formatted(
                    holders.size(),
                    RecentClients.RETENTION.toMinutes(),
                    holders.stream().limit(MAX_NAMED_CLIENTS).collect(Collectors.joining(", ")),
                    holders.size() > MAX_NAMED_CLIENTS ? ", ..." : ""));
  }

  /** Writes the authority's file last, because that file records the completion of the step. */
  private void writeTrustedAuthorities(Credential authority, List<X509Certificate> trusted)
      throws IOException {
    for (Credential credential : store.readHolderCredentials()) {
      if (credential.authorityCertificate().equals(authority.certificate())) {
        OwnerOnlyFiles.rewriteText(
            Objects.requireNonNull(credential.file()),
            credential.withAuthorities(trusted).formatPem());
      }
    }
    store.writeAuthority(authority.withAuthorities(trusted));
  }

  /**
   * Returns the holders of the previous authority's usable credentials by expiry time. Issuing any
   * other again would undo its expiry, its revocation or the removal of its node.
   */
  private Map<Instant, List<Principal>> groupOutdatedHolders()
      throws IOException, GeneralSecurityException {
    Credential authority = store.readAuthority().credential();
    RevocationList revocations = store.readRevocations(authority);
    Map<Instant, List<Principal>> holdersByExpiry = new TreeMap<>();
    for (Credential credential : store.readHolderCredentials()) {
      Identity identity = Identity.parseCertificate(credential.certificate());
      Principal holder = identity.principal();
      Instant expiry = credential.certificate().getNotAfter().toInstant();
      if (authority.otherAuthorities().contains(credential.authorityCertificate())
          && store.getFile(holder).equals(credential.file())
          && expiry.isAfter(Instant.now())
          && !revocations.isRevoked(identity)
          && (!holder.kind().isNode() || config.spec().findNode(holder.name()).isPresent())) {
        holdersByExpiry.computeIfAbsent(expiry, absent -> new ArrayList<>()).add(holder);
      }
    }
    return holdersByExpiry;
  }

  /** Waits until {@code isExpected} accepts the authorities that each node reports. */
  private void waitForNodes(String requirement, Predicate<String> isExpected) {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    List<NodeSpec> pendingNodes = new ArrayList<>(config.spec().nodes());
    Instant deadline = Instant.now().plus(RELOAD_TIMEOUT);
    while (true) {
      pendingNodes.stream()
          .collect(
              Collectors.toMap(
                  node -> node,
                  node -> client.startQuery(node, CredentialReloader.AUTHORITIES_PATH)))
          .forEach(
              (node, query) ->
                  query.join().filter(isExpected).ifPresent(text -> pendingNodes.remove(node)));
      if (pendingNodes.isEmpty()) {
        return;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new ClusterException(
            "nothing was changed, because %s did not confirm that they %s; copy hosts/HOST/credentials to their hosts, start or remove any stopped node, and repeat this command"
                .formatted(
                    pendingNodes.stream().map(NodeSpec::name).collect(Collectors.joining(", ")),
                    requirement));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
