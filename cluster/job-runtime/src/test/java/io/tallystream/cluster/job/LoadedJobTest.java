package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import io.tallystream.metering.SessionTotalsJob;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadedJobTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field EXPORT_TIME = Field.ofTimestamp("export_time");
  private static final Field USAGE_TIME = Field.ofTimestamp("usage_time");

  @Test
  void refusesAWindowOnALaterTimestampOfTheInput() {
    assertThatCode(createWindowJob(EXPORT_TIME)::checkWindowUsesEventTime)
        .doesNotThrowAnyException();
    assertThatThrownBy(createWindowJob(USAGE_TIME)::checkWindowUsesEventTime)
        .hasMessageContainingAll("field=usage_time", "field=export_time");
  }

  @Test
  void refusesANewSessionBoundUntilItsDayHasEndedInTheJobsZone() {
    SessionTotalsJob job = new SessionTotalsJob();
    JobParameters parameters =
        new JobParameters(
            Map.of(
                "time_zone",
                "America/Los_Angeles",
                "require_session_start_date",
                "true",
                "sessions_closed_through",
                "2026-01-09"));
    LoadedJob loaded =
        new LoadedJob(SessionTotalsJob.NAME, job, parameters, job.definePipeline(parameters));
    long endMillis = Instant.parse("2026-01-10T08:00:00Z").toEpochMilli();

    assertThatThrownBy(() -> loaded.checkBoundsHavePassed(List.of(), endMillis - 1))
        .hasMessageContaining("2026-01-09 must not be in the future");
    assertThatCode(() -> loaded.checkBoundsHavePassed(List.of(), endMillis))
        .doesNotThrowAnyException();
    assertThatCode(() -> loaded.checkBoundsHavePassed(loaded.listBounds(), 0))
        .doesNotThrowAnyException();
  }

  private static LoadedJob createWindowJob(Field timeField) {
    Pipeline pipeline =
        Pipeline.readFrom(Schema.of(KEY, EXPORT_TIME, USAGE_TIME))
            .keyBy(KEY)
            .aggregate(
                Window.ofTumbling(timeField, Duration.ofMinutes(1), Duration.ZERO),
                Aggregate.count("count"));
    return new LoadedJob("example", parameters -> pipeline, new JobParameters(Map.of()), pipeline);
  }
}
