package io.tallystream.cli;

import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.coordinator.TimeStatus;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tally time}. */
@Command(
    name = "time",
    description = "Show or correct a running cluster's plan time.",
    footer = "  tally time status --directory my-cluster",
    subcommands = {TimeCommand.Status.class, TimeCommand.Accept.class})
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
}
