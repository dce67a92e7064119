package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;

/** Expands a record to "size" rows or, with the option "text", to a string of that length. */
public final class ExpandingJob implements Job {
  static final Field KEY = Field.ofInteger("key");
  static final Field SIZE = Field.ofInteger("size");
  static final Field TEXT = Field.ofString("text");
  static final Field TOTAL = Field.ofInteger("total");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    var input = Pipeline.readFrom(Schema.of(KEY, SIZE));
    if (parameters.findValue("text", Boolean::parseBoolean).orElse(false)) {
      return input
          .map(
              Schema.of(KEY, TEXT),
              (row, output) ->
                  output
                      .setLong(KEY, row.getLong(KEY))
                      .setString(TEXT, "x".repeat((int) row.getLong(SIZE))))
          .keyBy(KEY)
          .process(
              List.of(TOTAL),
              List.of(),
              (row, state) -> state.addLong(TOTAL, row.getString(TEXT).length()));
    }
    return input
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
