package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;

/**
 * Sums amounts by account and period. Without the option "fixed", a record with defect=1 overflows
 * the stack.
 */
public final class StalledCloseJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field PERIOD = Field.ofDate("period");
  static final Field AMOUNT = Field.ofInteger("amount");
  static final Field DEFECT = Field.ofInteger("defect");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    boolean isFixed = parameters.values().containsKey("fixed");
    return Pipeline.readFrom(Schema.of(ACCOUNT, PERIOD, AMOUNT, DEFECT))
        .filter(row -> isFixed || row.getLong(DEFECT) == 0 || overflowStack(0) > 0)
        .keyBy(ACCOUNT, PERIOD)
        .aggregate(Aggregate.sum(AMOUNT))
        .closeBy(PERIOD, parameters);
  }

  private static long overflowStack(long depth) {
    return overflowStack(depth + 1) + 1;
  }
}
