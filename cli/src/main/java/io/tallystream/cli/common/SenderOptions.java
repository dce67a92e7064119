package io.tallystream.cli.common;

import io.tallystream.api.data.Schema;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.TallyClient;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that send records. */
public final class SenderOptions {
  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "With TLS, a site's or gateway's PEM file. Default: the default gateway's.")
  private @Nullable Path credentialFile;

  private @Nullable Schema inputSchema;
  private boolean schemaConfirmed;

  public @Nullable Path getCredentialFile() {
    return credentialFile;
  }

  /** Returns options with the cluster's workers and its job's input schema. */
  public ClientOptions createClientOptions(ClusterConfig config) throws IOException {
    return ClientOptions.forReceivers(
            config.spec().getNodes(Role.WORKER).stream().map(NodeSpec::getSiteEndpoint).toList())
        .withClusterId(config.spec().clusterId())
        .withSchema(readInputSchema(config))
        .withCredential(readCredential(config));
  }

  /** Returns the current input schema, or that of the configured job if no node answers. */
  public Schema readInputSchema(ClusterConfig config) throws IOException {
    if (inputSchema == null) {
      Optional<Schema> current = new InputSchemas(config, readCredential(config)).findSchema();
      schemaConfirmed = current.isPresent();
      inputSchema =
          current.orElseGet(() -> JobLoader.loadJob(config.job()).getSchemas().inputSchema());
    }
    return inputSchema;
  }

  /**
   * Returns whether {@link #readInputSchema} returns the current schema, since a sender with
   * another one would drop added fields.
   */
  public boolean confirmInputSchema(ClusterConfig config, Duration timeout)
      throws IOException, InterruptedException {
    try {
      waitForInputSchema(config, timeout);
      return true;
    } catch (TimeoutException unanswered) {
      return false;
    }
  }

  /**
   * Makes {@link #readInputSchema} return the current schema. If no node answers over HTTP, it
   * waits for the welcome of a worker.
   */
  public void waitForInputSchema(ClusterConfig config, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    ClientOptions options = createClientOptions(config);
    if (schemaConfirmed) {
      return;
    }
    try (TallyClient client =
        TallyClient.connect(
            ClientOptions.forReceivers(options.receivers())
                .withClusterId(config.spec().clusterId())
                .withCredential(options.credential()))) {
      inputSchema = readInputSchema(config).evolveSchema(client.getSchema(timeout));
      schemaConfirmed = true;
    }
  }

  /**
   * Throws unless the leader or a worker confirms that {@link #readInputSchema} is still current.
   * Call it before an unknown field is left out: a welcome may have an outdated schema.
   */
  public void requireCurrentSchema(ClusterConfig config, Duration timeout) throws IOException {
    InputSchemas schemas = new InputSchemas(config, readCredential(config));
    List<Schema> answers = new ArrayList<>();
    if (!Polling.waitUntil(timeout, () -> schemas.findSchema().map(answers::add).isPresent())) {
      throw new ClusterException(
          "the file has an unknown field, and within %d ms no node confirmed over HTTP that the job lacks it (nothing was sent)"
              .formatted(timeout.toMillis()));
    }
    if (schemas.mayLackFields()) {
      throw new ClusterException(SchemaVersions.LOST_UPGRADE_REASON + " (nothing was sent)");
    }
    if (!answers.get(0).equals(readInputSchema(config))) {
      throw new ClusterException(
          "a job upgrade has changed the input fields; run the command again (nothing was sent)");
    }
  }

  private @Nullable Credential readCredential(ClusterConfig config) throws IOException {
    return credentialFile == null
        ? config.readClientCredential(Principal.Kind.GATEWAY)
        : Credential.readFile(credentialFile);
  }
}
