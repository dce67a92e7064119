package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;

/** Sums amounts. The option "open_session" finalizes every session except the one that it names. */
public final class ClosedSessionJob implements Job {
  static final Field SESSION = Field.ofInteger("session");
  static final Field AMOUNT = Field.ofInteger("amount");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    Pipeline sums =
        Pipeline.readFrom(Schema.of(SESSION, AMOUNT))
            .keyBy(SESSION)
            .aggregate(Aggregate.sum(AMOUNT));
    return parameters
        .findValue("open_session", Long::parseLong)
        .map(openSession -> sums.finalizeWhen(row -> row.getLong(SESSION) != openSession))
        .orElse(sums);
  }
}
