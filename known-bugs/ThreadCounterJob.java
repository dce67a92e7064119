package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;

/** Charges a record with fee=1 by the number of earlier calls on its thread. */
public final class ThreadCounterJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field FEE = Field.ofInteger("fee");
  static final Field CHARGE = Field.ofInteger("charge");
  static final ThreadLocal<long[]> CALL_COUNT = ThreadLocal.withInitial(() -> new long[1]);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(ACCOUNT, FEE))
        .withLong(CHARGE, row -> row.getLong(FEE) * CALL_COUNT.get()[0]++)
        .keyBy(ACCOUNT)
        .aggregate(Aggregate.sum(CHARGE));
  }
}
