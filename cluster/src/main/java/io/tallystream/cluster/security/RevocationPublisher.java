package io.tallystream.cluster.security;

import io.tallystream.cluster.NodeHttpClient;
import io.tallystream.cluster.NodeHttpClient.Response;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.RevocationList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The administrator's side of revocation. */
public final class RevocationPublisher {
  /** The new list's version, and the nodes that did not confirm that they stored it. */
  public record Result(long version, List<String> unconfirmedNodes) {}

  private RevocationPublisher() {}

  /** Signs a list that also revokes {@code principals}, and uploads it to every node. */
  public static Result revokePrincipals(ClusterConfig config, List<Principal> principals)
      throws IOException {
    CredentialStore store = config.getCredentialStore();
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    // This directory may be an old copy, whose next version the cluster has already passed.
    for (NodeSpec coordinator : config.spec().getNodes(Role.COORDINATOR)) {
      String clusterList = client.fetchText(coordinator, RevocationService.PATH).orElse("");
      if (!clusterList.isEmpty()) {
        store.adoptRevocations(clusterList);
      }
    }
    RevocationList list = store.revokePrincipals(principals);
    Principal administrator = new Principal(Principal.Kind.ADMIN, CredentialStore.DEFAULT_NAME);
    if (principals.contains(administrator)) {
      // Nodes accept the replacement under both the old and the new list.
      store.issueCredentials(
          List.of(administrator), config.spec(), CredentialStore.DEFAULT_VALIDITY);
      client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    }
    List<NodeSpec> nodes = config.spec().nodes();
    List<CompletableFuture<Optional<Response>>> uploads =
        client.startUploads(nodes, RevocationService.PATH, list.getText());
    List<String> unconfirmedNodes = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      if (uploads.get(index).join().filter(Response::isOk).isEmpty()) {
        unconfirmedNodes.add(nodes.get(index).name());
      }
    }
    return new Result(list.getVersion(), unconfirmedNodes);
  }
}
