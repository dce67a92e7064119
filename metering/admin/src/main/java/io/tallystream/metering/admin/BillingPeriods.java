package io.tallystream.metering.admin;

import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.JobUpgrade;
import java.time.LocalDate;
import java.util.Map;
import java.util.UUID;

/** Closes billing periods of {@link PeriodTotalsJob}. */
public final class BillingPeriods {
  private BillingPeriods() {}

  /** Closes the periods that start on or before {@code lastStart}, and returns the batch. */
  public static long closePeriods(JobClient client, JobStatus current, LocalDate lastStart) {
    JobParameters parameters =
        new JobParameters(current.parameters())
            .withChanges(Map.of(PeriodTotalsJob.CLOSED_THROUGH, lastStart.toString()));
    JobUpgrade upgrade =
        JobUpgrade.newBuilder()
            .setVersion(
                JobVersions.createVersion(current.version() + 1, current.job(), "", parameters))
            .setClosesPeriod(true)
            .build();
    return client.submitCommand(JobCommands.createUpgrade(UUID.randomUUID().toString(), upgrade));
  }
}
