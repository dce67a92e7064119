package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;

/** Sums, for each account, the length of its text in the lookup table "accounts". */
public final class LookupJob implements Job {
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field TEXT = Field.ofString("text");
  static final Field TOTAL = Field.ofInteger("total");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(ACCOUNT))
        .join(LookupTable.of("accounts", ACCOUNT, TEXT))
        .keyBy(ACCOUNT)
        .process(
            List.of(TOTAL),
            List.of(),
            (row, state) -> state.addLong(TOTAL, row.getString(TEXT).length()));
  }
}
