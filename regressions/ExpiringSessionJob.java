package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;
import java.util.List;

/**
 * Counts a session's records, and keeps 2,000 bytes for it until it has been idle for the option
 * "restart_after".
 */
public final class ExpiringSessionJob implements Job {
  static final Field SESSION = Field.ofInteger("session");
  static final Field RECORD_COUNT = Field.ofInteger("record_count");
  static final Field DETAILS = Field.ofString("details");

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(Schema.of(SESSION))
        .keyBy(SESSION)
        .process(
            List.of(RECORD_COUNT),
            List.of(DETAILS),
            (row, state) -> {
              state.addLong(RECORD_COUNT, 1);
              state.setString(DETAILS, "x".repeat(2000));
            })
        .restartAfter(parameters.findValue("restart_after", Duration::parse).orElseThrow());
  }
}
