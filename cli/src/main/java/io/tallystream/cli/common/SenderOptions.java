package io.tallystream.cli.common;

import io.tallystream.client.ClientOptions;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that send records. */
public final class SenderOptions {
  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "With TLS, a site's or gateway's PEM file. Default: the default gateway's.")
  private @Nullable Path credentialFile;

  /** Returns options with the cluster's workers and its job's input schema. */
  public ClientOptions createClientOptions(ClusterConfig config) throws IOException {
    return ClientOptions.forReceivers(
            config.spec().getNodes(Role.WORKER).stream().map(NodeSpec::getSiteEndpoint).toList())
        .withClusterId(config.spec().clusterId())
        .withSchema(JobLoader.loadJob(config.job()).getSchemas().inputSchema())
        .withCredential(
            credentialFile == null
                ? config.readClientCredential(Principal.Kind.GATEWAY)
                : Credential.readFile(credentialFile));
  }
}
