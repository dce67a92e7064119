package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;

/**
 * Sums bytes by subscriber. The option "defect" names the function that overflows the stack: "map"
 * for a record with bytes=13, "restart" for the key of subscriber 13, or "none".
 */
public final class OverflowingJob implements Job {
  static final Field SUBSCRIBER = Field.ofInteger("subscriber");
  static final Field BYTES = Field.ofInteger("bytes");
  static final Field CHARGE = Field.ofInteger("charge");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    String defect = parameters.findValue("defect", text -> text).orElseThrow();
    return Pipeline.readFrom(Schema.of(SUBSCRIBER, BYTES))
        .withLong(
            CHARGE, row -> defect.equals("map") && row.getLong(BYTES) == 13 ? overflowStack(0) : 1)
        .keyBy(SUBSCRIBER)
        .aggregate(Aggregate.sum(CHARGE))
        .restartWhen(
            row ->
                defect.equals("restart") && row.getLong(SUBSCRIBER) == 13 && overflowStack(0) == 0);
  }

  private static long overflowStack(long depth) {
    return overflowStack(depth + 1) + 1;
  }
}
