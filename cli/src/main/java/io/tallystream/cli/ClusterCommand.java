package io.tallystream.cli;

import picocli.CommandLine.Command;

/** Groups the commands that manage a cluster. */
@Command(
    name = "cluster",
    description = "Start, inspect and stop a cluster on this machine.",
    footer = {
      "  tally cluster start --directory my-cluster",
      "  tally cluster status --directory my-cluster",
      "  tally cluster stop --directory my-cluster"
    },
    subcommands = {
      ClusterInitCommand.class,
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterStopCommand.class,
      ClusterRestartCommand.class,
      ClusterFinalizeUpgradeCommand.class,
      ClusterAddWorkerCommand.class,
      ClusterRemoveWorkerCommand.class,
      ClusterAddLedgerCommand.class,
      ClusterRemoveLedgerCommand.class,
      ClusterMoveCoordinatorCommand.class,
      ClusterResumeCommand.class,
      ClusterResolveForkCommand.class,
      ClusterEndHoldCommand.class,
      ClusterScrubCommand.class,
      ClusterDismissLossCommand.class,
      ClusterExportRecordsCommand.class,
    })
final class ClusterCommand {}
