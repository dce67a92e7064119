package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.PoisonRecords;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForwardedRowsTest {
  private static final Field USER = Field.ofInteger("user");
  private static final Field TEAM = Field.ofInteger("team");
  private static final Field USERS = Field.ofString("users");
  private static final Schema INPUT = Schema.of(USER, TEAM);

  private static final Pipeline TEAMS =
      Pipeline.readFrom(INPUT)
          .rejectIf(row -> row.getLong(TEAM) < 0, "no_team")
          .keyBy(TEAM)
          .process(
              List.of(USERS),
              List.of(),
              (row, team) -> team.setString(USERS, team.getString(USERS) + row.getLong(USER)));

  @Test
  void deliversRowsInPlanOrder() {
    JobTester tester = createTester(defineUsers(1).forwardTo(TEAMS));
    IntStream.range(0, 10).forEach(user -> tester.addRecord(user, 7));
    tester.runBatch();
    assertThat(tester.getLedgerRows()).containsExactly(createRow(7, "0123456789"));
  }

  @Test
  void refusesToSealKeys() {
    Pipeline job = defineUsers(1).forwardTo(TEAMS);
    assertThatThrownBy(() -> SealedKeys.checkSealable(job)).hasMessageContaining("several stages");
    assertThatThrownBy(() -> SealedKeys.checkCommand(ControlCommand.getDefaultInstance(), job))
        .hasMessageContaining("several stages");
  }

  @Test
  void keepsAndCountsRecordThatLaterStageRefuses() {
    JobTester tester = createTester(defineUsers(1).forwardTo(TEAMS));
    JobTester.BatchResult result = tester.addRecord(1, 7).addRecord(1, -1).runBatch();
    String reason = result.getRejectReasons().get(0);
    assertThat(reason)
        .matches("partial_record: refused by stage 2: no_team \\(rows [0-9a-f]{7}\\)");
    assertThat(result.rejects()).containsExactly(createRow(0, 0, 1, 1, -1, reason));
    assertThat(result.processedCount()).isEqualTo(1);
    assertThat(tester.getLedgerRows("users")).containsExactly(createRow(1, 2));
  }

  @Test
  void rejectsWholeRecordWhoseRowsHaveDifferentPartitionKeys() {
    JobTester tester = createTester(defineUsers(2).forwardTo(TEAMS));
    assertThat(tester.addRecord(1, 7).runBatch().getRejectReasons())
        .containsExactly("job_error: the forwarded rows of one record differ in team");
    assertThat(tester.getLedgerRows()).isEmpty();
    assertThat(tester.getLedgerRows("users")).isEmpty();
  }

  @Test
  void isolatedRunBlamesNoRecordThatFollowsAPoisonRecordOfItsSource() {
    Pipeline failing =
        Pipeline.readFrom(INPUT)
            .filter(
                row -> {
                  if (row.getLong(TEAM) < 0) {
                    throw new InternalError();
                  }
                  return true;
                })
            .keyBy(USER)
            .aggregate(Aggregate.count("count"));
    Pipeline sums =
        Pipeline.readFrom(INPUT)
            .keyBy(USER)
            .process(
                List.of(TEAM),
                List.of(),
                (row, user) -> {
                  long sum = user.addLong(TEAM, row.getLong(TEAM));
                  user.forwardRow().setLong(USER, row.getLong(USER)).setLong(TEAM, sum);
                })
            .nameOutput("users");
    CompiledJob job = JobCompiler.compileJob(parameters -> sums.forwardTo(failing), 2);
    Columns records = new Columns(INPUT, 0);
    records.addRows(4);
    System.arraycopy(new long[] {1, -100, 1, 1}, 0, records.getColumn(1), 0, 4);
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 10);
    BatchHeader header =
        BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(5).build();
    ByteSlice shuffleBlock =
        job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];

    IsolatedRunResult result =
        new IsolatedTask(
                IsolatedRunRequest.newBuilder().setHeader(header).setMaxPoisonCount(1).build(),
                IsolatedTask::describeThrown)
            .runTask(
                job,
                job.createState(1).writeCheckpoint(),
                job.createState(0).replayBatch(header, List.of(shuffleBlock)));

    assertThat(result.getRecordsList())
        .flatExtracting(PoisonRecords::getRecordIndexesList)
        .containsExactly(1);
  }

  @Test
  void refusesExpiryInLaterStageAndTwoDefaultOutputs() {
    assertThatThrownBy(
            () -> createTester(defineUsers(1).forwardTo(TEAMS.restartAfter(Duration.ofDays(1)))))
        .hasMessageContaining("stage 2 of a job with several stages cannot use expiry");
    assertThatThrownBy(() -> createTester(TEAMS.forwardTo(TEAMS)))
        .hasMessageContaining("must call nameOutput");
  }

  private static Pipeline defineUsers(int teamCount) {
    return Pipeline.readFrom(INPUT)
        .keyBy(USER)
        .aggregate(
            Aggregate.count("count"),
            Aggregate.ofFunction(
                List.of(),
                List.of(),
                (row, user) -> {
                  for (int index = 0; index < teamCount; index++) {
                    user.forwardRow()
                        .setLong(USER, row.getLong(USER))
                        .setLong(TEAM, row.getLong(TEAM) + index);
                  }
                }))
        .nameOutput("users");
  }

  private static JobTester createTester(Pipeline pipeline) {
    return new JobTester(parameters -> pipeline, Instant.parse("2026-01-01T00:00:00Z"));
  }
}
