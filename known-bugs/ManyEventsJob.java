package com.example;

import static io.tallystream.metering.UsageRecord.SCHEMA;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Counts each subscriber's records, and emits 100 events for each, whose values do not compress.
 */
public final class ManyEventsJob implements Job {
  private static final Field RECORD_COUNT = Field.ofInteger("record_count");
  private static final Field TOKEN = Field.ofInteger("token");
  private static final EventOutput ALERTS = EventOutput.of("alerts", TOKEN);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return Pipeline.readFrom(SCHEMA)
        .keyBy(SUBSCRIBER_ID)
        .process(
            List.of(RECORD_COUNT),
            List.of(),
            (row, state) -> {
              SplittableRandom random =
                  new SplittableRandom(
                      state.addLong(RECORD_COUNT, 1) << 20 ^ row.getLong(SUBSCRIBER_ID));
              for (int index = 0; index < 100; index++) {
                state.emitEvent(ALERTS).setLong(TOKEN, random.nextLong());
              }
            })
        .emitTo(ALERTS);
  }
}
