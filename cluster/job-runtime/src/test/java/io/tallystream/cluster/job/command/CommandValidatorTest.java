package io.tallystream.cluster.job.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.LookupTable;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.LookupChunks;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.metering.SessionTotalsJob;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.LookupTableState;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class CommandValidatorTest {
  private static final long NOW_MILLIS = Instant.parse("2026-03-10T03:00:00Z").toEpochMilli();
  private static final int PARTITION_COUNT = 1000;

  private final CommandValidator validator =
      new CommandValidator(
          new JobLoader(new JobConfig(PeriodTotalsJob.NAME, Map.of(), List.of())), PARTITION_COUNT);

  @Test
  void acceptsAValidChunkAndRefusesWrongValuesAndPartitions() {
    ControlCommand valid = createChunk(15, PARTITION_COUNT);

    assertThat(validateCommand(valid)).isEqualTo(valid);
    assertThatThrownBy(() -> validateCommand(createChunk(32, PARTITION_COUNT)))
        .hasMessage("a value of cycle_day is outside its range");
    assertThatThrownBy(() -> validateCommand(createChunk(15, 1)))
        .hasMessageContaining("has a key of another one");
  }

  @Test
  void refusesAnotherBuiltInJobAndAnUnknownOption() {
    assertThatThrownBy(() -> validateCommand(createUpgrade("usage-totals", Map.of(), "")))
        .hasMessageContaining("incompatible upgrade: the key fields");
    assertThatThrownBy(
            () ->
                validateCommand(createUpgrade(PeriodTotalsJob.NAME, Map.of("timezone", "UTC"), "")))
        .hasMessageContaining("name=\"timezone\" must be one of [time_zone,");
  }

  @Test
  void refusesAFileThatIsNotAJar() {
    assertThatThrownBy(() -> validateCommand(createUpgrade("com.example.Absent", Map.of(), "text")))
        .hasMessageContaining("nor a class in the JAR");
  }

  @Test
  void refusesAKeyThatAChunkListsTwice() {
    Columns rows = new Columns(PeriodTotalsJob.CYCLE_DAYS.getSchema(), 2);
    rows.addRows(2);
    Arrays.fill(rows.getColumn(0), Digits.encodeDigits("262010000000001"));
    Arrays.fill(rows.getColumn(1), 15);
    LookupChunk chunk =
        LookupChunks.encodeChunk(PeriodTotalsJob.CYCLE_DAYS, rows, PARTITION_COUNT).build();

    assertThatThrownBy(() -> validateCommand(JobCommands.createLookupChunk(chunk)))
        .hasMessageContaining("lists a key twice");
  }

  @Test
  void refusesToJoinAKeptTableWithOtherFields() {
    LookupTable kept =
        LookupTable.of("cycle_days", UsageRecord.SUBSCRIBER_ID, Field.ofString("plan"));
    List<LookupTableState> loaded =
        List.of(JobStatus.Table.formatState(kept).toBuilder().setVersionBatch(1).build());

    assertThatThrownBy(
            () ->
                validator.validateCommand(
                    createUpgrade(PeriodTotalsJob.NAME, Map.of(), ""),
                    JobVersion.getDefaultInstance(),
                    ByteSlice.EMPTY,
                    loaded,
                    NOW_MILLIS,
                    Long.MIN_VALUE))
        .hasMessageContaining("\"cycle_days\" was loaded with other fields");
  }

  @Test
  void marksUpgradeThatRaisesABoundAsClose() {
    CommandValidator sessions =
        new CommandValidator(
            new JobLoader(new JobConfig(SessionTotalsJob.NAME, Map.of(), List.of())),
            PARTITION_COUNT);
    Predicate<Map<String, String>> isClose =
        options ->
            JobCommands.closesPeriod(
                sessions.validateCommand(
                    createUpgrade(SessionTotalsJob.NAME, options, ""),
                    JobVersion.getDefaultInstance(),
                    ByteSlice.EMPTY,
                    List.of(),
                    NOW_MILLIS,
                    Long.MIN_VALUE));

    assertThat(isClose)
        .rejects(Map.of("require_session_start_date", "true"))
        .accepts(
            Map.of("require_session_start_date", "true", "sessions_closed_through", "2020-01-31"));
  }

  private ControlCommand validateCommand(ControlCommand command) {
    return validator.validateCommand(
        command,
        JobVersion.getDefaultInstance(),
        ByteSlice.EMPTY,
        List.of(),
        NOW_MILLIS,
        Long.MIN_VALUE);
  }

  private static ControlCommand createChunk(long cycleDay, int partitionCount) {
    Columns rows = new Columns(PeriodTotalsJob.CYCLE_DAYS.getSchema(), 1);
    rows.setLong(0, rows.addRows(1), Digits.encodeDigits("262010000000001"));
    rows.setLong(1, 0, cycleDay);
    return JobCommands.createLookupChunk(
        LookupChunks.encodeChunk(PeriodTotalsJob.CYCLE_DAYS, rows, partitionCount).build());
  }

  private static ControlCommand createUpgrade(
      String jobName, Map<String, String> options, String jarText) {
    ByteString jar = ByteString.copyFromUtf8(jarText);
    String jarHash =
        jar.isEmpty() ? "" : JobCommands.computeJarHash(ByteSlice.wrap(jar.toByteArray()));
    return JobCommands.createUpgrade(
        "id",
        JobUpgrade.newBuilder()
            .setVersion(JobVersions.createVersion(1, jobName, jarHash, new JobParameters(options)))
            .setJar(jar)
            .build());
  }
}
