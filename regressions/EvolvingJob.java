package com.example;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;

/** With the option {@code evolved}, accounts have a wider range and records two more fields. */
public final class EvolvingJob implements Job {
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Field SURCHARGE = Field.ofInteger("surcharge").asOptional();
  private static final Field NOTE = Field.ofString("note").asOptional();
  private static final Field CHARGE = Field.ofInteger("charge");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    boolean evolved = "true".equals(parameters.values().get("evolved"));
    Field account = Field.ofInteger("account", 0, evolved ? 1L << 40 : 99);
    return Pipeline.readFrom(
            evolved ? Schema.of(account, AMOUNT, SURCHARGE, NOTE) : Schema.of(account, AMOUNT))
        .withLong(
            CHARGE,
            row -> {
              if (row.getLong(AMOUNT) < 0) {
                throw new RecordRejectedException("negative");
              }
              return row.getLong(AMOUNT) + (evolved ? row.getLong(SURCHARGE) : 0);
            })
        .keyBy(account)
        .aggregate(Aggregate.sum(CHARGE));
  }
}
