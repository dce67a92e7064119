package io.tallystream.cli.kafka;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.recovery.TimelineClient;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read or change the registry's topics. */
final class RegistryOptions {
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "With TLS, a gateway's PEM file. Default: the default gateway's.")
  private @Nullable Path credentialFile;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for each answer of the cluster. Default: 60s.")
  private Duration timeout = Duration.ofSeconds(60);

  /** A cluster's registry and history. */
  record Connection(
      ClusterConfig config, SourceStore store, TimelineClient history, Duration timeout) {
    /** Returns a history that has every record that was acknowledged before this call. */
    TimelineStatus awaitHistory() {
      long startNanos = System.nanoTime();
      List<TimelineStatus> results = new ArrayList<>();
      Polling.waitUntil(
          timeout,
          () -> {
            long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            return history
                .readProgress()
                .filter(
                    progress ->
                        !progress.status().forked()
                            && progress.planningDelayMillis() < elapsedMillis)
                .map(progress -> results.add(progress.status()))
                .isPresent();
          });
      if (results.isEmpty()) {
        throw new ClusterException(
            "the cluster has not planned its acknowledged records within --timeout=%ss; see 'tally cluster status'"
                .formatted(timeout.toSeconds()));
      }
      return results.get(0);
    }
  }

  Connection openConnection() throws IOException {
    ClusterConfig config = directoryOption.openRunningCluster().getConfig();
    NodeHttpClient httpClient =
        new NodeHttpClient(
            config,
            Principal.Kind.GATEWAY,
            credentialFile == null
                ? config.readClientCredential(Principal.Kind.GATEWAY)
                : Credential.readFile(credentialFile));
    return new Connection(
        config,
        new SourceRegistryClient(config, httpClient, timeout),
        new TimelineClient(config, httpClient),
        timeout);
  }
}
