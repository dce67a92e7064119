package io.tallystream.cluster.job;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.SessionTotalsJob;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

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

  /** Refuses a new cluster whose window is on an input field that the watermark does not follow. */
  public void checkWindowUsesEventTime() {
    Schema input = pipeline.source().getInputSchema();
    String fieldName = pipeline.window().map(window -> window.timeField().name()).orElse("");
    if (input.findFieldIndex(fieldName) > input.findEventTimeIndex()) {
      throw new ConfigurationException(
          "job=%s: the window's field=%s must be the input's first timestamp field, because the watermark follows that field; declare it before field=%s"
              .formatted(name, fieldName, input.getField(input.findEventTimeIndex()).name()));
    }
  }

  /**
   * Refuses a {@link KeyBound} after {@code nowMillis}, because no upgrade can lower it.
   *
   * @param previousBounds the bounds that are already in force, which stay valid
   */
  public void checkBoundsHavePassed(List<KeyBound> previousBounds, long nowMillis) {
    for (KeyBound bound : listBounds()) {
      if (!previousBounds.contains(bound) && isInFuture(bound, nowMillis)) {
        throw new ConfigurationException(
            "job=%s: %s=%s must not be in the future; the time is %s"
                .formatted(
                    name,
                    KeyBound.CLOSED_THROUGH,
                    bound.formatValue(),
                    Instant.ofEpochMilli(nowMillis).atZone(getZone())));
      }
    }
  }

  public List<KeyBound> listBounds() {
    return pipeline.listStages().stream().flatMap(stage -> stage.keyBound().stream()).toList();
  }

  public JobSchemas getSchemas() {
    return pipeline.getSchemas();
  }

  private boolean isInFuture(KeyBound bound, long nowMillis) {
    long today = LocalDate.ofInstant(Instant.ofEpochMilli(nowMillis), getZone()).toEpochDay();
    return switch (bound.keyField().type()) {
      // Sessions start until the end of their day.
      case DATE -> bound.lastClosedValue() > (job instanceof SessionTotalsJob ? today - 1 : today);
      case TIMESTAMP -> bound.lastClosedValue() > nowMillis;
      default -> false;
    };
  }

  private ZoneId getZone() {
    return TimeOptions.findZone(parameters).orElse(ZoneOffset.UTC);
  }

  private void runCheck(Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException("job=%s: %s".formatted(name, invalid.getMessage()), invalid);
    }
  }
}
