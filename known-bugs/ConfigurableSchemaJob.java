package com.example;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import java.util.ArrayList;
import java.util.List;

/** Sums amounts. The options "min_account" and "appended_field_count" change the input schema. */
public final class ConfigurableSchemaJob implements Job {
  private static final Field AMOUNT = Field.ofInteger("amount");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    long minAccount = parameters.findValue("min_account", Long::parseLong).orElse(0L);
    int appendedFieldCount =
        parameters.findValue("appended_field_count", Integer::parseInt).orElse(0);
    Field account = Field.ofInteger("account", minAccount, 9999);
    List<Field> fields = new ArrayList<>(List.of(account, AMOUNT));
    for (int index = 0; index < appendedFieldCount; index++) {
      fields.add(Field.ofInteger("appended_" + index).asOptional());
    }
    return Pipeline.readFrom(Schema.of(fields.toArray(Field[]::new)))
        .keyBy(account)
        .aggregate(Aggregate.sum(AMOUNT));
  }
}
