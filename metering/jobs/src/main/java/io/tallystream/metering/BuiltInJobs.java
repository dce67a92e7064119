package io.tallystream.metering;

import io.tallystream.api.job.Job;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The jobs that need no JAR, by name. */
public final class BuiltInJobs {
  public static final List<String> NAMES =
      List.of(UsageTotalsJob.NAME, PeriodTotalsJob.NAME, SessionTotalsJob.NAME);

  private BuiltInJobs() {}

  /** Returns {@code options} with those that a new cluster of the job {@code name} also needs. */
  public static Map<String, String> completeNewOptions(String name, Map<String, String> options) {
    Map<String, String> completed = new TreeMap<>(options);
    if (name.equals(SessionTotalsJob.NAME)) {
      completed.putIfAbsent(
          SessionTotalsJob.STATE_VERSION, Integer.toString(SessionTotalsJob.LATEST_STATE_VERSION));
    }
    return completed;
  }

  public static Optional<Job> findJob(String name) {
    return switch (name) {
      case UsageTotalsJob.NAME -> Optional.of(new UsageTotalsJob());
      case PeriodTotalsJob.NAME -> Optional.of(new PeriodTotalsJob());
      case SessionTotalsJob.NAME -> Optional.of(new SessionTotalsJob());
      default -> Optional.empty();
    };
  }
}
