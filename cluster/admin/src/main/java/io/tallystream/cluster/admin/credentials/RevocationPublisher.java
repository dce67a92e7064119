package io.tallystream.cluster.admin.credentials;

import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.NodeHttpClient.Response;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.security.RevocationService;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.RevocationList;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The administrator's side of revocation. */
public final class RevocationPublisher {
  /** The new list's version, and the nodes that did not confirm that they stored it. */
  public record Result(long version, List<String> unconfirmedNodes) {}

  private static final Principal ADMINISTRATOR =
      new Principal(Principal.Kind.ADMIN, CredentialStore.DEFAULT_NAME);

  private RevocationPublisher() {}

  /** Signs a list that also revokes {@code principals}, and uploads it to every node. */
  public static Result revokePrincipals(ClusterConfig config, List<Principal> principals)
      throws IOException {
    return publishList(config, principals, List.of());
  }

  /**
   * Revokes the credential of a node that has left the cluster, if it {@code isRevocable} and this
   * directory has the authority. Returns what remains for the operator to do.
   */
  public static Optional<String> revokeRemovedNode(
      ClusterConfig config, Principal removed, boolean isRevocable) throws IOException {
    CredentialStore store = config.getCredentialStore();
    if (store.hasAuthority()) {
      store.recordRemoval(removed);
    }
    if (!isRevocable) {
      return Optional.of(
          "The credential of %s was not revoked, because that worker has not confirmed its removal. Once it is stopped for good and its records are billed or lost, run in the directory that has authority.pem: tally credentials revoke --node %s"
              .formatted(removed.name(), removed.name()));
    }
    if (!store.hasAuthority()) {
      return Optional.of(
          "The credential of %s is still valid. In the directory that has authority.pem, run: tally credentials revoke --node %s"
              .formatted(removed.name(), removed.name()));
    }
    List<String> unconfirmedNodes =
        revokePrincipals(config, List.of(removed)).unconfirmedNodes().stream()
            .filter(name -> !name.equals(removed.name()))
            .toList();
    return unconfirmedNodes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The credential of %s is revoked. %s did not confirm that, and will fetch the list from the other nodes."
                .formatted(removed.name(), String.join(", ", unconfirmedNodes)));
  }

  /** Like {@link #revokePrincipals}, and also retires {@code retiredAuthorities}. */
  static Result publishList(
      ClusterConfig config, List<Principal> principals, List<X509Certificate> retiredAuthorities)
      throws IOException {
    boolean adopted = adoptClusterLists(config);
    RevocationList list = signList(config, principals, retiredAuthorities);
    // In an old copy of the directory, only the administrator's replacement can read the nodes'
    // lists.
    if (!adopted && adoptClusterLists(config)) {
      list = signList(config, principals, retiredAuthorities);
    }
    List<NodeSpec> nodes = config.spec().nodes();
    List<CompletableFuture<Optional<Response>>> uploads =
        new NodeHttpClient(config, Principal.Kind.ADMIN)
            .startUploads(nodes, RevocationService.PATH, list.getText());
    List<String> unconfirmedNodes = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      if (uploads.get(index).join().filter(Response::isOk).isEmpty()) {
        unconfirmedNodes.add(nodes.get(index).name());
      }
    }
    SecureClusterSetup.updateBundledRevocations(config);
    return new Result(list.getVersion(), unconfirmedNodes);
  }

  private static RevocationList signList(
      ClusterConfig config, List<Principal> principals, List<X509Certificate> retiredAuthorities)
      throws IOException {
    CredentialStore store = config.getCredentialStore();
    RevocationList list = store.extendList(principals, retiredAuthorities);
    if (principals.contains(ADMINISTRATOR)) {
      // Nodes accept the replacement under both the old and the new list.
      store.issueCredentials(
          List.of(ADMINISTRATOR), config.spec(), CredentialStore.DEFAULT_VALIDITY);
    }
    return list;
  }

  /**
   * Merges the running nodes' lists into this directory's, which may be an old copy, and returns
   * whether any node answered.
   */
  public static boolean adoptClusterLists(ClusterConfig config) throws IOException {
    Set<String> texts = Set.copyOf(fetchLists(config).values());
    for (String text : texts) {
      if (!text.isEmpty()) {
        config.getCredentialStore().adoptRevocations(text);
      }
    }
    return !texts.isEmpty();
  }

  /** Returns the running nodes that lack a revocation of this directory, as after their restore. */
  public static List<String> listOutdatedNodes(ClusterConfig config) throws IOException {
    Map<String, String> textsByNode = fetchLists(config);
    if (textsByNode.isEmpty()) {
      return List.of();
    }
    Credential verifier = config.getCredentialStore().readCredential(ADMINISTRATOR);
    RevocationList expected = config.getCredentialStore().readRevocations(verifier);
    textsByNode
        .values()
        .removeIf(
            text ->
                (text.isEmpty() ? RevocationList.EMPTY : RevocationList.parseList(text, verifier))
                    .includesList(expected));
    return List.copyOf(textsByNode.keySet());
  }

  /**
   * Returns the list of each node that answers; none without a usable administrator's credential.
   */
  private static Map<String, String> fetchLists(ClusterConfig config) {
    Map<String, String> textsByNode = new TreeMap<>();
    Credential administrator;
    try {
      administrator = config.getCredentialStore().readCredential(ADMINISTRATOR);
    } catch (IOException absentOrExpired) {
      return textsByNode;
    }
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN, administrator);
    config.spec().nodes().stream()
        .collect(
            Collectors.toMap(
                NodeSpec::name, node -> client.startQuery(node, RevocationService.PATH)))
        .forEach((name, query) -> query.join().ifPresent(text -> textsByNode.put(name, text)));
    return textsByNode;
  }
}
