package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;

/** Expands a record with an unused payload to "size" rows. */
public final class WideExpandingJob implements Job {
  static final Field KEY = Field.ofInteger("key");
  static final Field SIZE = Field.ofInteger("size");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(KEY, SIZE, Field.ofString("payload")))
        .flatMap(
            Schema.of(KEY),
            (row, emitter) -> {
              for (long index = 0; index < row.getLong(SIZE); index++) {
                emitter.addRow().setLong(KEY, (row.getLong(KEY) + index) % 5000);
              }
            })
        .keyBy(KEY)
        .aggregate(Aggregate.count("total"));
  }
}
