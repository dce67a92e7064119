package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.WaitingSite;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch takes 1 s of expiry time, and a key lives for 3 s. */
class WaitingSiteExpiryTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field LENGTH = Field.ofInteger("length");
  private static final Field PRIVATE_COUNT = Field.ofInteger("private_count");
  private static final long WAITING_SITE_ID = 9;

  private final Map<Long, Long> lengthsByKey = new HashMap<>();
  private final BatchTimes.Builder times = BatchTimes.newBuilder();
  private long batch;
  private int versionNumber;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAWaitingSiteFindsKeysThatExpiredDuringItsWait(boolean restartsOutput) {
    LocalRunner runner = createRunner(createPipeline(restartsOutput, 3));
    runBatch(runner, WAITING_SITE_ID, 0);
    runIdleBatches(runner);
    runBatch(runner, WAITING_SITE_ID, 1, 2, 3);
    addWaitingSite(WAITING_SITE_ID);
    runIdleBatches(runner);

    runBatch(runner, WAITING_SITE_ID, 0, 1);
    runBatch(runner, 1, 2);
    times.clearWaitingSites();
    runBatch(runner, WAITING_SITE_ID, 3);

    assertThat(lengthsByKey).containsAllEntriesOf(Map.of(0L, 1L, 1L, 2L, 2L, 1L, 3L, 1L));
  }

  @Test
  void expiredFinalKeyRejectsOnlyTheWaitingSite() {
    LocalRunner runner =
        createRunner(createPipeline(true, 3).finalizeWhen(row -> row.getLong(LENGTH) == 2));
    runBatch(runner, 1, 1, 1, 2, 2);
    addWaitingSite(WAITING_SITE_ID);
    runIdleBatches(runner);

    runBatch(runner, 1, 1);
    runBatch(runner, WAITING_SITE_ID, 2);

    assertThat(lengthsByKey).containsAllEntriesOf(Map.of(1L, 1L, 2L, 2L));
  }

  /** Site 8 waits from the start, so that no sweep removes a key. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void longerTimeToLiveRevivesNoKeyForAWaitingSite(boolean restartsOutput, boolean upgradesFirst) {
    LocalRunner runner =
        createRunner(createPipeline(restartsOutput, 3), createPipeline(restartsOutput, 20));
    addWaitingSite(8);
    runBatch(runner, WAITING_SITE_ID, 1);
    runIdleBatches(runner);
    versionNumber = upgradesFirst ? 1 : 0;
    runBatch(runner, WAITING_SITE_ID, 2);
    addWaitingSite(WAITING_SITE_ID);
    runIdleBatches(runner);
    versionNumber = 1;
    runIdleBatches(runner);
    runIdleBatches(runner);

    runBatch(runner, WAITING_SITE_ID, 1, 2);

    assertThat(lengthsByKey).containsAllEntriesOf(Map.of(1L, 1L, 2L, 2L));
  }

  private void addWaitingSite(long siteId) {
    times.addWaitingSites(
        WaitingSite.newBuilder().setSiteId(siteId).setSinceMillis(times.getExpiryTimeMillis()));
  }

  private static LocalRunner createRunner(Pipeline... versions) {
    return new LocalRunner(
        JobCompiler.compileVersions(
            versions[0], (version, jar) -> versions[(int) version.getNumber()], 1),
        1);
  }

  private Pipeline createPipeline(boolean restartsOutput, int timeToLiveSeconds) {
    Pipeline sessions =
        Pipeline.readFrom(Schema.of(KEY))
            .keyBy(KEY)
            .process(
                List.of(LENGTH),
                List.of(PRIVATE_COUNT),
                (row, state) -> {
                  long length = state.addLong(PRIVATE_COUNT, 1);
                  state.setLong(LENGTH, length);
                  lengthsByKey.put(row.getLong(KEY), length);
                })
            .allowOverwrite(LENGTH);
    Duration timeToLive = Duration.ofSeconds(timeToLiveSeconds);
    return restartsOutput ? sessions.restartAfter(timeToLive) : sessions.expireAfter(timeToLive);
  }

  private void runIdleBatches(LocalRunner runner) {
    for (int count = 0; count < 10; count++) {
      runBatch(runner, 1, 100);
    }
  }

  private void runBatch(LocalRunner runner, long siteId, long... keys) {
    batch++;
    Columns records = new Columns(Schema.of(KEY), 0);
    for (long key : keys) {
      records.setLong(0, records.addRows(1), key);
    }
    runner.runBatch(
        BatchHeader.newBuilder()
            .setBatch(batch)
            .setPlanVersion(3)
            .setJobVersion(JobVersion.newBuilder().setNumber(versionNumber))
            .setRangeCount(1)
            .setTimes(times.setExpiryTimeMillis(100_000 + 1_000 * batch))
            .build(),
        List.of(TestRange.encodeRange(0, siteId, 10 * batch, records, 50)));
  }
}
