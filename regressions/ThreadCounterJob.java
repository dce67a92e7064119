package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.nio.ByteBuffer;

/** Charges a record with fee=1 by the number of earlier calls on its thread. */
public final class ThreadCounterJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field FEE = Field.ofInteger("fee");
  static final Field CHARGE = Field.ofInteger("charge");
  static final ThreadLocal<ByteBuffer> CALL_COUNT =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(Long.BYTES));

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(ACCOUNT, FEE))
        .withLong(
            CHARGE,
            row -> {
              ByteBuffer callCount = CALL_COUNT.get().clear();
              callCount.putLong(0, callCount.getLong(0) + 1);
              return row.getLong(FEE) * callCount.getLong(0);
            })
        .keyBy(ACCOUNT)
        .aggregate(Aggregate.sum(CHARGE));
  }
}
