package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;

/**
 * Emits "size" events for each record or, with the option "forward", forwards "size" rows to a
 * second stage.
 */
public final class EmittingJob implements Job {
  static final Field KEY = Field.ofInteger("key");
  static final Field SIZE = Field.ofInteger("size");
  static final Field TOTAL = Field.ofInteger("total");
  static final EventOutput ALERTS = EventOutput.of("alerts", KEY, TOTAL);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    boolean forwards = parameters.findValue("forward", Boolean::parseBoolean).orElse(false);
    Pipeline firstStage =
        Pipeline.readFrom(Schema.of(KEY, SIZE))
            .keyBy(KEY)
            .process(
                List.of(TOTAL),
                List.of(),
                (row, state) -> {
                  long total = state.addLong(TOTAL, 1);
                  for (long index = 0; index < row.getLong(SIZE); index++) {
                    if (forwards) {
                      state.forwardRow().setLong(KEY, row.getLong(KEY)).setLong(SIZE, index);
                    } else {
                      state
                          .emitEvent(ALERTS)
                          .setLong(KEY, row.getLong(KEY))
                          .setLong(TOTAL, total + index);
                    }
                  }
                });
    return forwards
        ? firstStage
            .nameOutput("first")
            .forwardTo(
                Pipeline.readFrom(Schema.of(KEY, SIZE))
                    .keyBy(KEY)
                    .aggregate(Aggregate.count("total")))
        : firstStage.emitTo(ALERTS);
  }
}
