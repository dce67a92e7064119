package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;

/** Sums amounts by account and period. The option "closed_through" closes periods. */
public final class ClosedPeriodJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field PERIOD = Field.ofDate("period");
  static final Field AMOUNT = Field.ofInteger("amount");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(ACCOUNT, PERIOD, AMOUNT))
        .keyBy(ACCOUNT, PERIOD)
        .aggregate(Aggregate.sum(AMOUNT))
        .closeBy(PERIOD, parameters);
  }
}
