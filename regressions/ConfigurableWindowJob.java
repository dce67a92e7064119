package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;

/**
 * Sums usage in windows that start every 10 s. Options: window_count, aggregate_count and row_count
 * (of a flatMap).
 */
public final class ConfigurableWindowJob implements Job {
  static final Field SUBSCRIBER = Field.ofInteger("subscriber");
  static final Field EVENT_TIME = Field.ofTimestamp("event_time");
  static final Field BYTES = Field.ofInteger("bytes");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    int windowCount = parameters.findValue("window_count", Integer::parseInt).orElse(1);
    int rowCount = parameters.findValue("row_count", Integer::parseInt).orElse(1);
    Aggregate[] aggregates =
        new Aggregate[parameters.findValue("aggregate_count", Integer::parseInt).orElse(1)];
    for (int index = 0; index < aggregates.length; index++) {
      aggregates[index] = Aggregate.sum(BYTES).withName("bytes_" + index);
    }
    Schema schema = Schema.of(SUBSCRIBER, EVENT_TIME, BYTES);
    var input = Pipeline.readFrom(schema);
    if (rowCount > 1) {
      input =
          input.flatMap(
              schema,
              (row, emitter) -> {
                for (int index = 0; index < rowCount; index++) {
                  emitter
                      .addRow()
                      .setLong(SUBSCRIBER, row.getLong(SUBSCRIBER) * rowCount + index)
                      .setLong(EVENT_TIME, row.getLong(EVENT_TIME))
                      .setLong(BYTES, row.getLong(BYTES));
                }
              });
    }
    if (windowCount == 0) {
      return input.keyBy(SUBSCRIBER).aggregate(aggregates);
    }
    return input
        .keyBy(SUBSCRIBER)
        .aggregate(
            Window.ofSliding(
                EVENT_TIME,
                Duration.ofSeconds(10L * windowCount),
                Duration.ofSeconds(10),
                Duration.ofSeconds(1)),
            aggregates);
  }
}
