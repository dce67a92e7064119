package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;
import java.util.List;

/** Keeps 2,000 bytes for each session, until the session has been idle for the option "restart_after". */
public final class SessionJob implements Job {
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
              if (row.getLong(SESSION) < 0) {
                throw new Error("a negative session is a poison record");
              }
              state.addLong(RECORD_COUNT, 1);
              state.setString(DETAILS, "x".repeat(2000));
            })
        .restartAfter(parameters.findValue("restart_after", Duration::parse).orElseThrow());
  }
}
