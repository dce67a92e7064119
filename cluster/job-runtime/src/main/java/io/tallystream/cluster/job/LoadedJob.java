package io.tallystream.cluster.job;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.engine.JobVersions;
import java.time.LocalDate;
import java.time.ZoneOffset;

/** One version of a job, with the pipeline that its parameters define. */
public record LoadedJob(String name, Job job, JobParameters parameters, Pipeline pipeline) {
  /**
   * Refuses a new job or version with an invalid time option. One that release 0.1 ran may have it.
   */
  public void checkTimeOptions() {
    runCheck(() -> TimeOptions.parseOptions(parameters));
  }

  /** Refuses new code whose expiry names no field. A job that is already running may have it. */
  public void checkResetsAreNamed() {
    runCheck(() -> JobVersions.checkResetsAreNamed(pipeline));
  }

  /** Refuses a {@link KeyBound} that is a time in the future, because no upgrade can lower it. */
  public void checkBoundHasPassed() {
    pipeline.listStages().stream()
        .flatMap(stage -> stage.keyBound().stream())
        .filter(LoadedJob::isInFuture)
        .findFirst()
        .ifPresent(
            bound -> {
              throw new ConfigurationException(
                  "job=%s: %s=%s must not be in the future"
                      .formatted(name, KeyBound.CLOSED_THROUGH, bound.formatValue()));
            });
  }

  public JobSchemas getSchemas() {
    return pipeline.getSchemas();
  }

  private static boolean isInFuture(KeyBound bound) {
    return switch (bound.keyField().type()) {
      case DATE -> bound.lastClosedValue() > LocalDate.now(ZoneOffset.UTC).toEpochDay();
      case TIMESTAMP -> bound.lastClosedValue() > System.currentTimeMillis();
      default -> false;
    };
  }

  private void runCheck(Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException("job=%s: %s".formatted(name, invalid.getMessage()), invalid);
    }
  }
}
