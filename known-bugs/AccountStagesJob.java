package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;

/**
 * Sums usage by subscriber, and then by account. The second stage needs the account in the table
 * "accounts".
 */
public final class AccountStagesJob implements Job {
  static final Field SUBSCRIBER = Field.ofInteger("subscriber");
  static final Field ACCOUNT = Field.ofInteger("account");
  static final Field BYTES = Field.ofInteger("bytes");
  static final Field TOTAL = Field.ofInteger("total");
  static final LookupTable ACCOUNTS =
      LookupTable.of("accounts", ACCOUNT, Field.ofInteger("tariff"));

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    Pipeline subscribers =
        Pipeline.readFrom(Schema.of(SUBSCRIBER, ACCOUNT, BYTES))
            .keyBy(SUBSCRIBER)
            .process(
                List.of(TOTAL),
                List.of(),
                (row, state) -> {
                  state.addLong(TOTAL, row.getLong(BYTES));
                  state
                      .forwardRow()
                      .setLong(ACCOUNT, row.getLong(ACCOUNT))
                      .setLong(BYTES, row.getLong(BYTES));
                });
    return subscribers.forwardTo(
        Pipeline.readFrom(Schema.of(ACCOUNT, BYTES))
            .join(ACCOUNTS)
            .keyBy(ACCOUNT)
            .aggregate(Aggregate.sum(BYTES))
            .nameOutput("accounts"));
  }
}
