package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.*;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import java.util.List;

/**
 * Adds bytes to each of size keys from key. A record with bytes=0 activates them, and an inactive
 * key rejects usage.
 */
public final class ActivationJob implements Job {
  static final Field KEY = Field.ofInteger("key"),
      SIZE = Field.ofInteger("size"),
      BYTES = Field.ofInteger("bytes");
  static final Field TOTAL = Field.ofInteger("total"),
      ACTIVATION_COUNT = Field.ofInteger("activation_count");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(KEY, SIZE, BYTES))
        .flatMap(
            Schema.of(KEY, BYTES),
            (row, emitter) -> {
              for (long index = 0; index < row.getLong(SIZE); index++) {
                var output = emitter.addRow();
                output.setLong(KEY, row.getLong(KEY) + index);
                output.setLong(BYTES, row.getLong(BYTES));
              }
            })
        .keyBy(KEY)
        .process(
            List.of(TOTAL, ACTIVATION_COUNT),
            List.of(),
            (row, state) -> {
              if (row.getLong(BYTES) == 0) state.addLong(ACTIVATION_COUNT, 1);
              else if (state.getLong(ACTIVATION_COUNT) == 0)
                throw new RecordRejectedException("inactive");
              state.addLong(TOTAL, row.getLong(BYTES));
            });
  }
}
