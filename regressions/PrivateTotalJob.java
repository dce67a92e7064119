package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;
import java.util.List;

/** Derives an output from private fields, of which one expires. The key selects the derivation. */
public final class PrivateTotalJob implements Job {
  static final Field VARIANT = Field.ofString("variant");
  static final Field AMOUNT = Field.ofInteger("amount");
  static final Field SUM = Field.ofInteger("sum");
  static final Field LAST_COUNTER = Field.ofInteger("last_counter");
  static final Field SESSION_LENGTH = Field.ofInteger("session_length");
  static final Field TOTAL = Field.ofInteger("total");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    Pipeline totals =
        Pipeline.readFrom(Schema.of(VARIANT, AMOUNT))
            .keyBy(VARIANT)
            .process(
                List.of(TOTAL),
                List.of(SUM, LAST_COUNTER, SESSION_LENGTH),
                PrivateTotalJob::updateState);
    Duration duration = parameters.findValue("expire_after", Duration::parse).orElseThrow();
    return parameters.findValue("names_fields", Boolean::parseBoolean).orElse(true)
        ? totals.expireAfter(duration, SESSION_LENGTH)
        : totals.expireAfter(duration);
  }

  private static void updateState(Row row, KeyedState state) {
    long sum = state.addLong(SUM, row.getLong(AMOUNT));
    switch (row.getString(VARIANT)) {
      case "counter" -> {
        state.addLong(TOTAL, row.getLong(AMOUNT) - state.getLong(LAST_COUNTER));
        state.setLong(LAST_COUNTER, row.getLong(AMOUNT));
      }
      case "session" -> state.setLong(TOTAL, state.addLong(SESSION_LENGTH, 1));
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
