package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.ArrayList;
import java.util.List;

/** Charges a record with fee=1 by the number of earlier calls on its thread. */
public final class ThreadCounterJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field FEE = Field.ofInteger("fee");
  static final Field CHARGE = Field.ofInteger("charge");
  static final ThreadLocal<List<Long>> ACCOUNTS = ThreadLocal.withInitial(ArrayList::new);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(ACCOUNT, FEE))
        .withLong(
            CHARGE,
            row -> {
              ACCOUNTS.get().add(row.getLong(ACCOUNT));
              return row.getLong(FEE) * ACCOUNTS.get().size();
            })
        .keyBy(ACCOUNT)
        .aggregate(Aggregate.sum(CHARGE));
  }
}
