package io.tallystream.protocol.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.proto.BatchTimes;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamTimesTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;

  private final StreamTimes streams = new StreamTimes();

  @Test
  void followsTheSlowestStreamUntilItIsIdleAlsoAfterASnapshot() {
    addBatch(NOW_MILLIS, NOW_MILLIS - 5, NOW_MILLIS - 9, NOW_MILLIS - 7);
    StreamTimes restored = new StreamTimes();
    restored.readSnapshot(streams.writeSnapshot());

    assertThat(computeWatermark(restored, MINUTE_MILLIS - 1).slowestStream())
        .contains(new StreamTimes.Stream(1, 0, NOW_MILLIS - 9));
    assertThat(computeWatermark(restored, MINUTE_MILLIS - 1).timeMillis())
        .isEqualTo(NOW_MILLIS - 9);
    assertThat(computeWatermark(restored, MINUTE_MILLIS).timeMillis()).isEqualTo(NOW_MILLIS - 5);
  }

  @ParameterizedTest
  @CsvSource({"5000, 0", "3600000, 60000"})
  void trailsByAtMostTheLimitOnceItHasPassedAndNeverPassesPlanTime(
      long clockOffsetMillis, long expectedDelayMillis) {
    for (long elapsedMillis = 0;
        elapsedMillis <= 3 * HOUR_MILLIS;
        elapsedMillis += MINUTE_MILLIS / 2) {
      long nowMillis = NOW_MILLIS + elapsedMillis;
      addBatchAt(
          elapsedMillis, nowMillis, nowMillis + clockOffsetMillis, nowMillis - 5 * HOUR_MILLIS);
      assertThat(nowMillis - computeWatermark(streams, elapsedMillis).timeMillis())
          .isEqualTo(
              elapsedMillis < HOUR_MILLIS + expectedDelayMillis ? 5 * HOUR_MILLIS : HOUR_MILLIS);
    }
    assertThat(streams.writeSnapshot().getSampleEventTimesCount()).isLessThanOrEqualTo(66);
  }

  @Test
  void followsTheSlowStreamOfABackfillOverDaysAlsoAfterASnapshot() {
    long startMillis = NOW_MILLIS - 1000 * HOUR_MILLIS;
    for (int step = 0; step <= 240; step++) {
      long elapsedMillis = step * MINUTE_MILLIS / 2;
      long slowMillis = startMillis + step * HOUR_MILLIS;
      addBatchAt(elapsedMillis, NOW_MILLIS, startMillis + step * 3L * HOUR_MILLIS / 2, slowMillis);
      StreamTimes restored = new StreamTimes();
      restored.readSnapshot(streams.writeSnapshot());
      assertThat(restored.writeSnapshot()).isEqualTo(streams.writeSnapshot());
      assertThat(computeWatermark(restored, elapsedMillis).timeMillis()).isEqualTo(slowMillis);
    }
  }

  @Test
  void ignoresTimesThatAreRejected() {
    addBatch(NOW_MILLIS, NOW_MILLIS - 5 * HOUR_MILLIS, NOW_MILLIS / 1000, 20_270_105_100_000L);

    assertThat(computeWatermark(streams, 0).timeMillis()).isEqualTo(NOW_MILLIS - 5 * HOUR_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {NOW_MILLIS + HOUR_MILLIS, 2_085_978_496_000L})
  void countsRunWithMisdatedRecordFromItsEarliestTime(long misdatedMillis) {
    RunList written = new RunList();
    written.addRun(0, 0, 0, 1, NOW_MILLIS);
    written.addRun(1, 0, 0, 100, misdatedMillis);
    written.setMinEventTime(NOW_MILLIS - 20 * MINUTE_MILLIS);
    written.addRun(2, 0, 0, 1, NOW_MILLIS);
    ByteWriter output = new ByteWriter(0);
    written.writeRuns(output);
    written.writeTimeSpans(output);
    ByteReader input = new ByteReader(output.asSlice());
    RunList runs = new RunList();
    runs.readRuns(input);
    runs.readTimeSpans(input);

    streams.addBatch(NOW_MILLIS, createTimes(0, NOW_MILLIS), runs);

    assertThat(computeWatermark(streams, 0).timeMillis())
        .isEqualTo(NOW_MILLIS - 20 * MINUTE_MILLIS);
  }

  @Test
  void futureRecordAloneDoesNotAdvanceItsStream() {
    addBatch(NOW_MILLIS, NOW_MILLIS + HOUR_MILLIS);
    assertThat(streams.computeWatermark(createTimes(0, NOW_MILLIS), 0)).isEmpty();

    addBatch(NOW_MILLIS, NOW_MILLIS - 20 * MINUTE_MILLIS);
    addBatch(NOW_MILLIS, NOW_MILLIS + HOUR_MILLIS);

    assertThat(computeWatermark(streams, 0).timeMillis())
        .isEqualTo(NOW_MILLIS - 20 * MINUTE_MILLIS);
  }

  @Test
  void followsPlanTimeWhileAllInputIsAheadAlsoAfterASnapshot() {
    addBatch(NOW_MILLIS, NOW_MILLIS + HOUR_MILLIS);
    StreamTimes restored = new StreamTimes();
    restored.readSnapshot(streams.writeSnapshot());
    assertThat(restored.writeSnapshot().hasFutureSinceMillis()).isTrue();

    addBatchAt(MINUTE_MILLIS, NOW_MILLIS + MINUTE_MILLIS, NOW_MILLIS + 61 * MINUTE_MILLIS);

    assertThat(computeWatermark(streams, MINUTE_MILLIS).timeMillis())
        .isEqualTo(NOW_MILLIS + MINUTE_MILLIS);
  }

  @Test
  void streamWithFastClockHoldsTheWatermarkUntilItIsIdle() {
    addBatch(NOW_MILLIS, NOW_MILLIS, NOW_MILLIS + 15_000);
    addBatchAt(30_000, NOW_MILLIS + 30_000, NOW_MILLIS + 30_000, NOW_MILLIS + 45_000);
    addBatchAt(89_000, NOW_MILLIS + 89_000, NOW_MILLIS + 89_000);

    assertThat(computeWatermark(streams, 89_999).timeMillis()).isEqualTo(NOW_MILLIS);
    assertThat(computeWatermark(streams, 90_000).timeMillis()).isEqualTo(NOW_MILLIS + 89_000);
  }

  @Test
  void streamWithFastClockFollowsPlanTimeAfterTheIdleTimeoutAlsoAfterASnapshot() {
    addBatch(NOW_MILLIS, NOW_MILLIS, NOW_MILLIS + 15_000);
    addBatchAt(30_000, NOW_MILLIS + 30_000, NOW_MILLIS + 30_000, NOW_MILLIS + 45_000);
    StreamTimes restored = new StreamTimes();
    restored.readSnapshot(streams.writeSnapshot());

    long nowMillis = NOW_MILLIS + MINUTE_MILLIS;
    restored.addBatch(
        nowMillis,
        createTimes(MINUTE_MILLIS, nowMillis),
        createRuns(nowMillis, nowMillis + 15_000));

    assertThat(computeWatermark(restored, MINUTE_MILLIS).timeMillis()).isEqualTo(nowMillis);
  }

  @Test
  void followsSlowStreamWhoseFirstRecordWasMisdated() {
    addBatch(NOW_MILLIS, NOW_MILLIS, NOW_MILLIS + HOUR_MILLIS);
    addBatch(NOW_MILLIS, NOW_MILLIS, NOW_MILLIS - 20 * MINUTE_MILLIS);

    assertThat(computeWatermark(streams, 0).timeMillis())
        .isEqualTo(NOW_MILLIS - 20 * MINUTE_MILLIS);
  }

  @Test
  void readsSnapshotWithoutFutureDeadlines() {
    addBatch(NOW_MILLIS, NOW_MILLIS - 5, NOW_MILLIS - 9);
    StreamTimes restored = new StreamTimes();
    restored.readSnapshot(streams.writeSnapshot().toBuilder().clearFutureDeadlineMillis().build());

    assertThat(restored.writeSnapshot()).isEqualTo(streams.writeSnapshot());
  }

  @Test
  void forgetsTimesAfterAResetPlanTime() {
    addBatch(2 * NOW_MILLIS, 2 * NOW_MILLIS);
    addBatch(NOW_MILLIS, NOW_MILLIS - 1);

    assertThat(computeWatermark(streams, 0).timeMillis()).isEqualTo(NOW_MILLIS - 1);
  }

  @Test
  void boundsItsRowsAndStillFollowsAnUntrackedStream() {
    long[] eventTimes = new long[3 * StreamTimes.MAX_STREAM_COUNT];
    Arrays.fill(eventTimes, NOW_MILLIS - 1);
    eventTimes[2 * StreamTimes.MAX_STREAM_COUNT] = NOW_MILLIS - 9;
    addBatch(NOW_MILLIS, eventTimes);
    StreamTimes restored = new StreamTimes();
    restored.readSnapshot(streams.writeSnapshot());

    assertThat(streams.writeSnapshot().getSiteIdsCount())
        .isEqualTo(StreamTimes.MAX_STREAM_COUNT + 1);
    assertThat(computeWatermark(restored, 0).timeMillis()).isEqualTo(NOW_MILLIS - 9);
    assertThat(computeWatermark(restored, 0).slowestStream().orElseThrow().formatStream())
        .startsWith("one of over 131072 active streams");
    assertThat(computeWatermark(restored, MINUTE_MILLIS).timeMillis()).isEqualTo(NOW_MILLIS - 1);
  }

  @Test
  void resendsKeepAStreamActiveWithoutAdvancingIt() {
    addBatch(NOW_MILLIS, NOW_MILLIS - 9, NOW_MILLIS);
    streams.addResends(
        NOW_MILLIS, createTimes(MINUTE_MILLIS - 1, NOW_MILLIS), createRuns(NOW_MILLIS - 1));

    assertThat(computeWatermark(streams, MINUTE_MILLIS).timeMillis()).isEqualTo(NOW_MILLIS - 9);
    assertThat(computeWatermark(streams, 2 * MINUTE_MILLIS).timeMillis()).isEqualTo(NOW_MILLIS);
  }

  @Test
  void futureDatedResendAddsNoStream() {
    streams.addResends(
        NOW_MILLIS, createTimes(0, NOW_MILLIS), createRuns(NOW_MILLIS + HOUR_MILLIS));
    addBatch(NOW_MILLIS, NOW_MILLIS - 9, NOW_MILLIS);

    assertThat(computeWatermark(streams, 0).timeMillis()).isEqualTo(NOW_MILLIS - 9);
  }

  @Test
  void keepsTheLatestValidEventTimeThroughALowerLimitAndASnapshot() {
    BatchTimes times = createTimes(0, NOW_MILLIS).toBuilder().setResendTimeMillis(0).build();
    streams.addBatch(
        NOW_MILLIS, times, createRuns(NOW_MILLIS + HOUR_MILLIS, NOW_MILLIS + 48 * HOUR_MILLIS));
    streams.addBatch(
        NOW_MILLIS,
        times.toBuilder().setMaxEventTimeMillis(NOW_MILLIS).build(),
        createRuns(NOW_MILLIS));
    StreamTimes restored = new StreamTimes();
    restored.readSnapshot(streams.writeSnapshot());

    assertThat(restored.getMaxAcceptedEventTimeMillis()).isEqualTo(NOW_MILLIS + HOUR_MILLIS);
  }

  /** Adds one run for each of {@code eventTimes}, whose index is its site, at expiry time 0. */
  private void addBatch(long planTimeMillis, long... eventTimes) {
    addBatchAt(0, planTimeMillis, eventTimes);
  }

  private void addBatchAt(long expiryTimeMillis, long planTimeMillis, long... eventTimes) {
    streams.addBatch(
        planTimeMillis, createTimes(expiryTimeMillis, planTimeMillis), createRuns(eventTimes));
  }

  private static RunList createRuns(long... eventTimes) {
    RunList runs = new RunList();
    for (int siteId = 0; siteId < eventTimes.length; siteId++) {
      runs.addRun(siteId, 0, 0, 1, eventTimes[siteId]);
    }
    return runs;
  }

  private static BatchTimes createTimes(long expiryTimeMillis, long planTimeMillis) {
    BatchTimes.Builder times =
        BatchTimes.newBuilder()
            .setExpiryTimeMillis(expiryTimeMillis)
            .setLatestArrivalMillis(planTimeMillis);
    return EventTimeLimits.applyOptions(times, TimeOptions.DEFAULTS).build();
  }

  private static StreamTimes.Watermark computeWatermark(
      StreamTimes streams, long expiryTimeMillis) {
    return streams.computeWatermark(createTimes(expiryTimeMillis, NOW_MILLIS), 0).orElseThrow();
  }
}
