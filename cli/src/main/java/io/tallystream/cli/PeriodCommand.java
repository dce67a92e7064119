package io.tallystream.cli;

import io.tallystream.api.job.JobParameters;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.metering.SessionTotalsJob;
import io.tallystream.metering.admin.BillingPeriods;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tally period}. */
@Command(
    name = "period",
    description = "Manage the billing periods of the period-totals job.",
    footer = "  tally period close 2026-01-01 --directory my-cluster",
    subcommands = PeriodCommand.Close.class)
final class PeriodCommand {
  private PeriodCommand() {}

  /** The totals of the periods through {@code closedThrough} are final as of {@code batch}. */
  record CloseResult(String closedThrough, long batch) {}

  @Command(
      name = "close",
      description =
          "Make the totals of every period that starts on or before a date final. Later records become adjustments. This cannot be undone.",
      footer = "  tally period close 2026-01-01 --directory my-cluster")
  static final class Close implements Callable<Integer> {
    @Mixin private JobClientOptions options;

    @Parameters(paramLabel = "PERIOD", description = "The period's first day, as YYYY-MM-DD.")
    private LocalDate period;

    @Option(names = "--before-end", description = "Close the period although it has not ended.")
    private boolean beforeEnd;

    @Option(
        names = "--skip-pending",
        description =
            "Do not wait for acknowledged records that have no batch yet; they become adjustments.")
    private boolean skipPending;

    @Override
    public Integer call() {
      JobClient client = options.createClient();
      JobStatus status = client.getStatus();
      if (!status.job().equals(PeriodTotalsJob.NAME)
          && !status.job().equals(SessionTotalsJob.NAME)) {
        throw new ConfigurationException(
            "the cluster runs job=%s; only %s has periods"
                .formatted(status.job(), PeriodTotalsJob.NAME));
      }
      JobParameters parameters = new JobParameters(status.parameters());
      long lastClosedDay = PeriodTotalsJob.getLastClosedDay(parameters);
      long batch = status.firstBatch();
      if (period.toEpochDay() > lastClosedDay) {
        if (!beforeEnd) {
          checkEnded(period, PeriodTotalsJob.getTimeZone(parameters), client.getTimeStatus());
        }
        if (!skipPending) {
          // The event time of a session's record does not determine its period.
          if (status.job().equals(PeriodTotalsJob.NAME)) {
            client.waitForEarlierInput(
                OptionalLong.of(computeEndMillis(period, PeriodTotalsJob.getTimeZone(parameters))));
          } else {
            client.waitForEarlierInput();
          }
        }
        lastClosedDay = period.toEpochDay();
        batch = BillingPeriods.closePeriods(client, status, period);
      }
      if (status.version() > 0 || batch != status.firstBatch()) {
        client.waitUntilVisible(batch);
        // The close may be that of an earlier command, whose batch this client cannot check.
        if (PeriodTotalsJob.getLastClosedDay(new JobParameters(client.getStatus().parameters()))
            < lastClosedDay) {
          throw new ClusterException(
              "a restore or a fork has dropped the close; run the command again");
        }
      }
      CloseResult result = new CloseResult(LocalDate.ofEpochDay(lastClosedDay).toString(), batch);
      options.printResult(
          result,
          "Periods that start on or before %s are final as of batch %d."
              .formatted(result.closedThrough(), result.batch()));
      return ExitCode.SUCCESS;
    }
  }

  /** Returns the event time from which no record is in {@code period} or an earlier one. */
  static long computeEndMillis(LocalDate period, ZoneId zone) {
    return PeriodTotalsJob.getLatestNextStart(period)
        .atStartOfDay(zone)
        .withLaterOffsetAtOverlap()
        .toInstant()
        .toEpochMilli();
  }

  /** Throws unless {@code period} has ended by both the cluster's time and this machine's clock. */
  static void checkEnded(LocalDate period, ZoneId zone, TimeStatus time) {
    LocalDate nextStart = PeriodTotalsJob.getLatestNextStart(period);
    LocalDate clusterDate =
        LocalDate.ofInstant(Instant.ofEpochMilli(time.computeReachedMillis()), zone);
    LocalDate localDate = LocalDate.now(zone);
    if (clusterDate.isBefore(nextStart) || localDate.isBefore(nextStart)) {
      throw new ConfigurationException(
          "the period from %s lasts until %s, and the cluster's date is %s%s; --before-end closes it anyway"
              .formatted(
                  period,
                  nextStart.minusDays(1),
                  clusterDate,
                  localDate.equals(clusterDate) ? "" : ", but this machine's is " + localDate));
    }
  }
}
