package com.example;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import java.time.Duration;
import java.util.List;

/**
 * Restarts a session's count after 5 s without a record. The option "clock" is "plan" or "event".
 */
public final class SessionCountJob implements Job {
  static final Field SESSION = Field.ofInteger("session");
  static final Field EVENT_TIME = Field.ofTimestamp("event_time");
  static final Field RECORD_COUNT = Field.ofInteger("record_count");
  static final Duration TIME_TO_LIVE = Duration.ofSeconds(5);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    Pipeline counts =
        Pipeline.readFrom(Schema.of(SESSION, EVENT_TIME))
            .keyBy(SESSION)
            .process(
                List.of(RECORD_COUNT), List.of(), (row, state) -> state.addLong(RECORD_COUNT, 1));
    return parameters.findValue("clock", "event"::equals).orElseThrow()
        ? counts.expireAfterEventTime(EVENT_TIME, TIME_TO_LIVE, RECORD_COUNT)
        : counts.expireAfter(TIME_TO_LIVE, RECORD_COUNT);
  }
}
