package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;

/** Counts records by key. The option "eviction" selects how an earlier release evicts key 1. */
public final class EvictingJob implements Job {
  static final Field KEY = Field.ofInteger("key");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    Pipeline counts =
        Pipeline.readFrom(Schema.of(KEY)).keyBy(KEY).aggregate(Aggregate.count("count"));
    long reopenMillis = Long.parseLong(parameters.values().getOrDefault("reopen_millis", "0"));
    return switch (parameters.values().getOrDefault("eviction", "none")) {
      case "expired" -> counts.expireAfter(Duration.ofSeconds(1));
      case "final" -> counts.finalizeWhen(row -> row.getLong(KEY) == 1);
      case "reopened" ->
          counts.finalizeWhen(
              row ->
                  row.getLong(KEY) == 1 && row.getBatchContext().planTimeMillis() < reopenMillis);
      case "unmatched" -> counts.finalizeWhen(row -> row.getLong(KEY) == 9);
      case "restarting" -> counts.restartWhen(row -> row.getLong(KEY) == 9);
      default -> counts;
    };
  }
}
