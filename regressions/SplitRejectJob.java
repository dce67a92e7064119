package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;

/** Adds a record's amount to 20 keys, each of which rejects a negative amount. */
public final class SplitRejectJob implements Job {
  static final Field KEY = Field.ofInteger("key");
  static final Field AMOUNT = Field.ofInteger("amount");
  static final Field TOTAL = Field.ofInteger("total");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(AMOUNT))
        .flatMap(
            Schema.of(KEY, AMOUNT),
            (row, emitter) -> {
              for (int key = 0; key < 20; key++) {
                emitter.addRow().setLong(KEY, key).setLong(AMOUNT, row.getLong(AMOUNT));
              }
            })
        .keyBy(KEY)
        .process(
            List.of(TOTAL),
            List.of(),
            (row, state) -> {
              if (row.getLong(AMOUNT) < 0) {
                throw new RecordRejectedException("negative_amount");
              }
              state.setLong(TOTAL, state.getLong(TOTAL) + row.getLong(AMOUNT));
            });
  }
}
