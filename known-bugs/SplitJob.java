package com.example;
import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.util.List;
public final class SplitJob implements Job {
  static final Field KEY = Field.ofInteger("key"), SIZE = Field.ofInteger("size"), TOTAL = Field.ofInteger("total");
  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(KEY, SIZE))
        .flatMap(Schema.of(KEY), (row, emitter) -> {
          for (long index = 0; index < row.getLong(SIZE); index++) emitter.addRow().setLong(KEY, row.getLong(KEY) + index);
        })
        .keyBy(KEY)
        .process(List.of(TOTAL), List.of(), (row, state) -> {
          if (row.getLong(KEY) == 0) throw new RecordRejectedException("zero");
          state.addLong(TOTAL, 1);
        });
  }
}
