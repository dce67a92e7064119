package com.example;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;

/** Sums the amount by account, and filters out the records with amount=0. */
public final class FilteredCreditJob implements Job {
  private static final Field ACCOUNT = Field.ofInteger("account");
  private static final Field AMOUNT = Field.ofInteger("amount");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(ACCOUNT, AMOUNT))
        .filter(row -> row.getLong(AMOUNT) != 0)
        .keyBy(ACCOUNT)
        .aggregate(Aggregate.sum(AMOUNT));
  }
}
