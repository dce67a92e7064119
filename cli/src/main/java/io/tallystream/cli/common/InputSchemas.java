package io.tallystream.cli.common;

import io.tallystream.api.data.Schema;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.routes.SchemaRoute;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the input schema of the job's current version from the leader, or else from a worker. */
public record InputSchemas(ClusterConfig config, @Nullable Credential credential) {
  public Optional<Schema> findSchema() {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.GATEWAY, credential);
    for (Role role : List.of(Role.COORDINATOR, Role.WORKER)) {
      for (NodeSpec node : config.spec().getNodes(role)) {
        try (InputStream body = client.openRequest(node, SchemaRoute.PATH).getInputStream()) {
          Schema initial = JobLoader.loadJob(config.job()).getSchemas().inputSchema();
          return Optional.of(
              SchemaVersions.applyInputFields(initial, SchemaVersion.parseFrom(body)));
        } catch (IOException notLeadingOrUnreachable) {
          // The next node may answer.
        }
      }
    }
    return Optional.empty();
  }
}
