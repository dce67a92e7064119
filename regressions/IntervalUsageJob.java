package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;

/** Sums each subscriber's usage in windows of 10 s. The option "min_bytes" adds a filter. */
public final class IntervalUsageJob implements Job {
  static final Field SUBSCRIBER = Field.ofInteger("subscriber");
  static final Field EVENT_TIME = Field.ofTimestamp("event_time");
  static final Field BYTES = Field.ofInteger("bytes");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    RecordStream records = Pipeline.readFrom(Schema.of(SUBSCRIBER, EVENT_TIME, BYTES));
    return parameters
        .findValue("min_bytes", Long::parseLong)
        .map(minBytes -> records.filter(row -> row.getLong(BYTES) >= minBytes))
        .orElse(records)
        .keyBy(SUBSCRIBER)
        .aggregate(
            Window.ofTumbling(EVENT_TIME, Duration.ofSeconds(10), Duration.ofSeconds(10)),
            Aggregate.sum(BYTES),
            Aggregate.max(BYTES),
            Aggregate.count("record_count"));
  }
}
