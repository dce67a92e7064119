package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;
import java.util.List;

/** Keeps a sum in a private field that expires. The key selects how the sum reaches the output. */
public final class PrivateTotalJob implements Job {
  static final Field VARIANT = Field.ofString("variant");
  static final Field AMOUNT = Field.ofInteger("amount");
  static final Field SUM = Field.ofInteger("sum");
  static final Field TOTAL = Field.ofInteger("total");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(VARIANT, AMOUNT))
        .keyBy(VARIANT)
        .process(List.of(TOTAL), List.of(SUM), PrivateTotalJob::updateState)
        .expireAfter(parameters.findValue("expire_after", Duration::parse).orElseThrow());
  }

  private static void updateState(Row row, KeyedState state) {
    long sum = state.addLong(SUM, row.getLong(AMOUNT));
    switch (row.getString(VARIANT)) {
      case "maximum" -> state.setLong(TOTAL, Math.max(sum, state.getLong(TOTAL)));
      case "difference" -> state.addLong(TOTAL, sum - state.getLong(TOTAL));
      case "overage" -> state.setLong(TOTAL, Math.max(0, sum - 200));
      case "threshold" -> {
        if (sum >= 200) {
          state.setLong(TOTAL, sum);
        }
      }
      default -> throw new RecordRejectedException("unknown variant");
    }
  }
}
