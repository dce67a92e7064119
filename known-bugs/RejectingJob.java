package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;

/** Rejects each record with a negative size, with a reason that names the record's values. */
public final class RejectingJob implements Job {
  static final Field KEY = Field.ofInteger("key");
  static final Field SIZE = Field.ofInteger("size");
  static final Field TOTAL = Field.ofInteger("total");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(KEY, SIZE))
        .keyBy(KEY)
        .process(
            List.of(TOTAL),
            List.of(),
            (row, state) -> {
              if (row.getLong(SIZE) < 0) {
                throw new IllegalArgumentException(
                    "size="
                        + row.getLong(SIZE)
                        + " must not be negative; check the firmware version and the counter width of the site");
              }
              state.addLong(TOTAL, row.getLong(SIZE));
            });
  }
}
