package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.MembershipClient;
import io.tallystream.runtime.FeatureLevel;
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
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Override
  public void run() {
    MembershipClient.finalizeUpgrade(
        LocalCluster.openCluster(directoryOption.directory, LaunchOptions.DEFAULT).getConfig());
    command
        .commandLine()
        .getErr()
        .printf("The cluster has feature level %d.%n", FeatureLevel.BUILD_LEVEL);
  }
}
