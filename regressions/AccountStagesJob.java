package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;

/**
 * Sums usage by subscriber, and then by account. The second stage needs the account in the table
 * "accounts". With the option "cumulative", a record has its subscriber's counter.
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
    boolean isCumulative = parameters.values().containsKey("cumulative");
    Pipeline subscribers =
        Pipeline.readFrom(Schema.of(SUBSCRIBER, ACCOUNT, BYTES))
            .keyBy(SUBSCRIBER)
            .process(
                List.of(TOTAL),
                List.of(),
                (row, state) -> {
                  long increase = row.getLong(BYTES) - (isCumulative ? state.getLong(TOTAL) : 0);
                  state.addLong(TOTAL, increase);
                  state
                      .forwardRow()
                      .setLong(ACCOUNT, row.getLong(ACCOUNT))
                      .setLong(BYTES, increase);
                });
    return subscribers.forwardTo(
        Pipeline.readFrom(Schema.of(ACCOUNT, BYTES))
            .join(ACCOUNTS)
            .keyBy(ACCOUNT)
            .aggregate(Aggregate.sum(BYTES))
            .nameOutput("accounts"));
  }
}
