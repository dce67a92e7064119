package io.tallystream.cli.kafka;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.kafka.registry.LoggedEpochs;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.EpochId;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally kafka confirm-epoch}. */
@Command(
    name = "confirm-epoch",
    description = {
      "State that a leader epoch's messages are new, although Kafka has reused their offsets.",
      "The source's alarm has the arguments. A damaged batch in that epoch is billed again."
    },
    footer = "  tally kafka confirm-epoch --directory my-cluster 4127730914 0 2")
final class KafkaConfirmEpochCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Mixin private RegistryOptions registryOptions;

  @Parameters(index = "0", paramLabel = "SITE_ID", description = "The topic's site_id.")
  private long siteId;

  @Parameters(index = "1", paramLabel = "PARTITION", description = "The Kafka partition.")
  private int partition;

  @Parameters(index = "2", paramLabel = "EPOCH", description = "The leader epoch.")
  private int epoch;

  @Override
  public Integer call() throws IOException {
    String description =
        "leader_epoch=%s of site_id=%s partition=%s".formatted(epoch, siteId, partition);
    if (!LoggedEpochs.confirmEpoch(
        registryOptions.openConnection().store(), new EpochId(siteId, partition, epoch))) {
      throw new ClusterException(
          "no source has read %s; copy the arguments from its alarm".formatted(description));
    }
    command.commandLine().getOut().println("Confirmed " + description + ". Restart the sources.");
    return ExitCode.SUCCESS;
  }
}
