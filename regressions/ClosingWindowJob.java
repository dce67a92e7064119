package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;

/** Sums each subscriber's usage in windows of 10 s, which the option "closed_through" closes. */
public final class ClosingWindowJob implements Job {
  static final Field SUBSCRIBER = Field.ofInteger("subscriber");
  static final Field EVENT_TIME = Field.ofTimestamp("event_time");
  static final Field BYTES = Field.ofInteger("bytes");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(SUBSCRIBER, EVENT_TIME, BYTES))
        .keyBy(SUBSCRIBER)
        .aggregate(
            Window.ofTumbling(EVENT_TIME, Duration.ofSeconds(10), Duration.ofSeconds(1)),
            Aggregate.sum(BYTES))
        .closeBy(Window.START, parameters);
  }
}
