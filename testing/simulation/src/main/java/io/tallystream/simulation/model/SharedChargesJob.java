package io.tallystream.simulation.model;

import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.RATING_GROUP;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.KeyedStream;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Row;
import io.tallystream.api.job.RowEmitter;
import io.tallystream.api.job.Window;
import io.tallystream.metering.UsageRecord;
import java.time.Duration;
import java.util.List;

/**
 * A job with flatMap, a join, a filter after it, and either sliding windows or a keyed function
 * with expiry. It charges each record to its subscriber's account and to its rating group's. Its
 * versions alternate the time to live, and every third one does not join the table.
 */
final class SharedChargesJob {
  static final int SUBSCRIBER_ACCOUNT_COUNT = 12;
  static final int GROUP_ACCOUNT_COUNT = 4;
  static final long MAX_UNITS = 1_000;
  static final long WINDOW_MILLIS = 6_000;
  static final long SLIDE_MILLIS = 2_000;
  static final long LATENESS_MILLIS = 1_000;

  private static final Field ACCOUNT = Field.ofInteger("account");
  private static final Field UNITS = Field.ofInteger("units");
  private static final Field RATE = Field.ofInteger("rate");
  private static final Field CENTS = Field.ofInteger("cents");
  private static final Field SESSION_LENGTH = Field.ofInteger("session_length");
  private static final Field PRIVATE_LENGTH = Field.ofInteger("private_length");

  static final LookupTable RATES = LookupTable.of("rates", ACCOUNT, RATE);

  private SharedChargesJob() {}

  static boolean joinsRates(long versionNumber) {
    return versionNumber % 3 != 2;
  }

  static long getTimeToLiveMillis(long versionNumber) {
    return versionNumber % 2 == 0 ? 300 : 3_000;
  }

  static Pipeline definePipeline(boolean windowed, long versionNumber) {
    RecordStream shares =
        Pipeline.readFrom(UsageRecord.SCHEMA)
            .flatMap(Schema.of(ACCOUNT, EVENT_TIME, UNITS), SharedChargesJob::splitRecord);
    RecordStream rated =
        joinsRates(versionNumber)
            ? shares.join(RATES).filter(row -> row.getLong(RATE) > 0)
            : shares.withLong(RATE, row -> 1);
    KeyedStream charges =
        rated.withLong(CENTS, row -> row.getLong(UNITS) * row.getLong(RATE)).keyBy(ACCOUNT);
    return windowed
        ? charges.aggregate(
            new Window(EVENT_TIME, WINDOW_MILLIS, SLIDE_MILLIS, LATENESS_MILLIS),
            Aggregate.sum(CENTS))
        : charges
            .process(
                List.of(CENTS, SESSION_LENGTH),
                List.of(PRIVATE_LENGTH),
                (row, state) ->
                    state
                        .setLong(SESSION_LENGTH, state.addLong(PRIVATE_LENGTH, 1))
                        .addLong(CENTS, row.getLong(CENTS)))
            .allowOverwrite(SESSION_LENGTH)
            .allowReset(PRIVATE_LENGTH)
            .expireAfter(Duration.ofMillis(getTimeToLiveMillis(versionNumber)));
  }

  private static void splitRecord(Row record, RowEmitter shares) {
    shares
        .addRow()
        .setLong(ACCOUNT, record.getLong(SUBSCRIBER_ID) % SUBSCRIBER_ACCOUNT_COUNT)
        .setLong(EVENT_TIME, record.getLong(EVENT_TIME))
        .setLong(UNITS, record.getLong(UPLINK_BYTES) % MAX_UNITS);
    shares
        .addRow()
        .setLong(
            ACCOUNT, SUBSCRIBER_ACCOUNT_COUNT + record.getLong(RATING_GROUP) % GROUP_ACCOUNT_COUNT)
        .setLong(EVENT_TIME, record.getLong(EVENT_TIME))
        .setLong(UNITS, record.getLong(DOWNLINK_BYTES) % MAX_UNITS);
  }
}
