package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.PartitionOutput;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealedKeysTest {
  private static final int PARTITION_COUNT = 3;
  private static final int FINAL_COUNT = 30_000;
  private static final Field NAME = Field.ofString("name");
  private static final Schema SCHEMA = Schema.of(NAME);
  private static final Pipeline COUNTS =
      Pipeline.readFrom(SCHEMA).keyBy(NAME).aggregate(Aggregate.count("count"));
  private static final Pipeline FINAL_COUNTS =
      COUNTS.finalizeWhen(row -> Integer.parseInt(row.getString(NAME)) < FINAL_COUNT);

  private final LocalRunner runner =
      new LocalRunner(
          JobCompiler.compileVersions(
              COUNTS,
              (version, jar) -> version.getNumber() == 1 ? FINAL_COUNTS : COUNTS,
              PARTITION_COUNT),
          PARTITION_COUNT);
  private final BatchHeader.Builder header =
      BatchHeader.newBuilder().setPlanVersion(3).setRangeCount(1);

  @Test
  void rejectsExactlyTheEvictedKeysThatExceededTheTombstonesOfVersion3() {
    runBatch(FINAL_COUNT + 100);
    header.setJobVersion(JobVersion.newBuilder().setNumber(1));
    while (runner.getStates().stream().mapToLong(PartitionState::getKeyCount).sum() > 100) {
      runBatch(0);
    }
    header.setPlanVersion(4).addCommands(createCommand(FINAL_COUNT + 100));
    runBatch(0);
    header.clearCommands().setJobVersion(JobVersion.newBuilder().setNumber(2));

    Columns rows = new Columns(COUNTS.getSchemas().outputSchema(), 0);
    runBatch(FINAL_COUNT + 200).forEach(output -> RowCodec.appendRows(output.getRows(), rows));

    assertThat(rows.getRowCount()).isEqualTo(200);
    for (int row = 0; row < rows.getRowCount(); row++) {
      int number = Integer.parseInt(rows.getString(0, row));
      assertThat(number).isGreaterThanOrEqualTo(FINAL_COUNT);
      assertThat(rows.getLong(1, row)).isEqualTo(number < FINAL_COUNT + 100 ? 2 : 1);
    }
  }

  @Test
  void refusesAJobThatRestartsItsKeysAndAnOversizedCommand() {
    assertThatThrownBy(() -> SealedKeys.checkSealable(COUNTS.restartAfter(Duration.ofHours(1))))
        .hasMessageContaining("cannot be sealed");
    assertThatThrownBy(
            () -> SealedKeys.checkCommand(createCommand(SealedKeys.MAX_KEY_COUNT + 1), COUNTS))
        .hasMessageContaining("at most 131072 keys");
  }

  @Test
  void needsNoTombstonesOnlyIfEveryEvictionIsARestart() {
    assertThat(List.of(COUNTS.restartWhen(row -> true), COUNTS.restartAfter(Duration.ofHours(1))))
        .allMatch(SealedKeys::evictsOnlyOnPurpose);
    assertThat(
            List.of(
                COUNTS,
                FINAL_COUNTS,
                COUNTS.expireAfter(Duration.ofHours(1)),
                FINAL_COUNTS.restartAfter(Duration.ofHours(1))))
        .noneMatch(SealedKeys::evictsOnlyOnPurpose);
  }

  private List<PartitionOutput> runBatch(int keyCount) {
    header.setBatch(header.getBatch() + 1);
    return runner.runBatch(
        header.build(),
        List.of(
            TestRange.encodeRange(0, 1, 100_000 * header.getBatch(), createKeys(keyCount), 50)));
  }

  private static ControlCommand createCommand(int keyCount) {
    return SealedKeys.createCommand(
        "seal", 1, COUNTS.getSchemas(), createKeys(keyCount), PARTITION_COUNT);
  }

  private static Columns createKeys(int keyCount) {
    Columns keys = new Columns(SCHEMA, 0);
    for (int number = 0; number < keyCount; number++) {
      keys.setString(0, keys.addRows(1), Integer.toString(number));
    }
    return keys;
  }
}
