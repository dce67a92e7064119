package io.tallystream.cli;

import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.WatermarkHolds;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tally time}. */
@Command(
    name = "time",
    description = "Show or correct a running cluster's plan time and watermark.",
    footer = "  tally time status --directory my-cluster",
    subcommands = {TimeCommand.Status.class, TimeCommand.Accept.class, TimeCommand.Release.class})
final class TimeCommand {
  private TimeCommand() {}

  private static void printStatus(TimeStatus status, JobClientOptions options) {
    Long clockMillis = status.clockMillis();
    options.printResult(
        status,
        String.join(
            "\n",
            StatusText.formatLine(
                "Plan time", Instant.ofEpochMilli(status.planTimeMillis()).toString()),
            StatusText.formatLine(
                "Clocks",
                clockMillis == null
                    ? "no majority agrees"
                    : Instant.ofEpochMilli(clockMillis).toString()),
            StatusText.formatLine("Watermark", StatusText.formatWatermark(status))));
  }

  @Command(
      name = "status",
      description = "Show plan time, the coordinators' clocks, and what holds the watermark.",
      footer = "  tally time status --directory my-cluster")
  static final class Status implements Runnable {
    @Mixin private JobClientOptions options;

    @Override
    public void run() {
      printStatus(options.createClient().getTimeStatus(), options);
    }
  }

  @Command(
      name = "accept",
      description =
          "Set plan time to the coordinators' clocks: accept a forward jump, or reset a plan time that is in the future.",
      footer = "  tally time accept --directory my-cluster")
  static final class Accept implements Runnable {
    @Mixin private JobClientOptions options;

    @Override
    public void run() {
      JobClient client = options.createClient();
      client.acceptClocks();
      printStatus(client.getTimeStatus(), options);
    }
  }

  @Command(
      name = "release",
      description =
          "Let the watermark advance without a sender that will not return. Its remaining records may then be rejected as late.",
      footer = "  tally time release 0b9f3c52-7a41-3d1e-9c55-2f6e8d104a77 --directory my-cluster")
  static final class Release implements Runnable {
    @Mixin private JobClientOptions options;

    @Parameters(paramLabel = "ID", description = "The hold, as 'tally time status' names it.")
    private UUID holdId;

    @Override
    public void run() {
      SourceStore registry = options.createSourceStore();
      Map<UUID, String> descriptionsById = WatermarkHolds.listHolds(registry);
      if (!descriptionsById.containsKey(holdId)) {
        throw new ConfigurationException(
            "ID=%s must be one of the holds %s".formatted(holdId, descriptionsById));
      }
      WatermarkHolds.removeHold(registry, holdId);
      options.printResult(
          Map.of("released_id", holdId.toString()),
          "Removed the hold of %s.".formatted(descriptionsById.get(holdId)));
    }
  }
}
