package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.*;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import java.time.Duration;

/** Sums each subscriber's usage in windows of 20 s that start every 10 s. */
public final class SlidingUsageJob implements Job {
  static final Field SUBSCRIBER = Field.ofInteger("subscriber");
  static final Field EVENT_TIME = Field.ofTimestamp("event_time");
  static final Field BYTES = Field.ofInteger("bytes");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(SUBSCRIBER, EVENT_TIME, BYTES))
        .keyBy(SUBSCRIBER)
        .aggregate(
            Window.ofSliding(
                EVENT_TIME, Duration.ofSeconds(20), Duration.ofSeconds(10), Duration.ofSeconds(1)),
            Aggregate.sum(BYTES));
  }
}
