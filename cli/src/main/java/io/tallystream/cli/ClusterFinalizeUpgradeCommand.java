package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.send.ReplacementNames;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.MembershipClient;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Principal;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tally cluster finalize-upgrade}. */
@Command(
    name = "finalize-upgrade",
    description =
        "Enable this release's formats once every node runs it. No node can be rolled back afterwards.",
    footer = "  tally cluster finalize-upgrade --directory my-cluster")
final class ClusterFinalizeUpgradeCommand implements Runnable {
  private static final Duration REGISTRY_TIMEOUT = Duration.ofMinutes(1);

  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Override
  public void run() {
    ClusterConfig config =
        LocalCluster.openCluster(directoryOption.directory, LaunchOptions.DEFAULT).getConfig();
    MembershipClient.finalizeUpgrade(config);
    command
        .commandLine()
        .getErr()
        .printf("The cluster has feature level %d.%n", FeatureLevel.BUILD_LEVEL);
    NodeHttpClient httpClient = new NodeHttpClient(config, Principal.Kind.ADMIN);
    try {
      new ReplacementNames(new SourceRegistryClient(config, httpClient, REGISTRY_TIMEOUT))
          .closeReplacedIds();
    } catch (ClusterException failure) {
      throw new ClusterException(
          "the ids of replaced files may still be open, so repeat this command: "
              + failure.getMessage(),
          failure);
    }
  }
}
