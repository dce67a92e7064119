package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;
import java.util.List;

/** Keeps a sum in a private field that expires, and copies it to the output if that differs. */
public final class PrivateTotalJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field AMOUNT = Field.ofInteger("amount");
  static final Field SUM = Field.ofInteger("sum");
  static final Field TOTAL = Field.ofInteger("total");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(ACCOUNT, AMOUNT))
        .keyBy(ACCOUNT)
        .process(
            List.of(TOTAL),
            List.of(SUM),
            (row, state) -> {
              state.addLong(SUM, row.getLong(AMOUNT));
              if (state.getLong(SUM) != state.getLong(TOTAL)) {
                state.setLong(TOTAL, state.getLong(SUM));
              }
            })
        .expireAfter(parameters.findValue("expire_after", Duration::parse).orElseThrow());
  }
}
