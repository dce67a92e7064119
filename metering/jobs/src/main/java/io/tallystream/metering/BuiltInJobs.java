package io.tallystream.metering;

import io.tallystream.api.job.Job;
import java.util.List;
import java.util.Optional;

/** The jobs that need no JAR, by name. */
public final class BuiltInJobs {
  public static final List<String> NAMES =
      List.of(UsageTotalsJob.NAME, PeriodTotalsJob.NAME, SessionTotalsJob.NAME);

  private BuiltInJobs() {}

  public static Optional<Job> findJob(String name) {
    return switch (name) {
      case UsageTotalsJob.NAME -> Optional.of(new UsageTotalsJob());
      case PeriodTotalsJob.NAME -> Optional.of(new PeriodTotalsJob());
      case SessionTotalsJob.NAME -> Optional.of(new SessionTotalsJob());
      default -> Optional.empty();
    };
  }
}
