package com.example;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import java.time.Duration;
import java.util.List;

/**
 * Writes an alert when three consecutive readings of a sensor exceed its limit. Readings of a
 * sensor that the table {@code limits} lacks are rejected. An hour of silence ends a streak.
 */
public final class ThresholdAlertJob implements Job {
  private static final Field SENSOR = Field.ofString("sensor");
  private static final Field MEASURED_AT = Field.ofTimestamp("measured_at");
  private static final Field READING = Field.ofInteger("reading");
  private static final Field LIMIT = Field.ofInteger("limit", 1, Long.MAX_VALUE);
  private static final Field ALERTED_AT = Field.ofTimestamp("alerted_at");
  private static final Field STREAK_LENGTH = Field.ofInteger("streak_length");
  private static final int ALERT_STREAK_LENGTH = 3;

  static final LookupTable LIMITS = LookupTable.of("limits", SENSOR, LIMIT);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    parameters.checkNames();
    return Pipeline.readFrom(Schema.of(SENSOR, MEASURED_AT, READING))
        .join(LIMITS)
        .keyBy(SENSOR)
        .process(
            List.of(ALERTED_AT, READING), List.of(STREAK_LENGTH), ThresholdAlertJob::checkReading)
        .expireAfter(Duration.ofHours(1), STREAK_LENGTH);
  }

  private static void checkReading(Row row, KeyedState state) {
    if (row.getLong(READING) <= row.getLong(LIMIT)) {
      state.setLong(STREAK_LENGTH, 0);
    } else if (state.addLong(STREAK_LENGTH, 1) == ALERT_STREAK_LENGTH) {
      state.setLong(ALERTED_AT, row.getLong(MEASURED_AT)).setLong(READING, row.getLong(READING));
    }
  }
}
