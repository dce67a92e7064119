package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.Map;

/**
 * Sums amounts by account and period. The option "invoiced_through" or "closed_through" closes
 * periods.
 */
public final class RenamedBoundJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field PERIOD = Field.ofDate("period");
  static final Field AMOUNT = Field.ofInteger("amount");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    String bound = parameters.values().get("invoiced_through");
    return Pipeline.readFrom(Schema.of(ACCOUNT, PERIOD, AMOUNT))
        .keyBy(ACCOUNT, PERIOD)
        .aggregate(Aggregate.sum(AMOUNT))
        .closeBy(
            PERIOD,
            bound == null ? parameters : new JobParameters(Map.of(KeyBound.CLOSED_THROUGH, bound)));
  }
}
