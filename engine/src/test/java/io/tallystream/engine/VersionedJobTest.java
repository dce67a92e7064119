package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobSample;
import io.tallystream.protocol.proto.JobVersion;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VersionedJobTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Pipeline COUNTS =
      Pipeline.readFrom(Schema.of(KEY)).keyBy(KEY).aggregate(Aggregate.count("count"));

  private final VersionedJob job =
      new VersionedJob(new Program(COUNTS, 0, 1), (version, jar) -> COUNTS);

  @Test
  void dropsTheIdleTasksOfAReplacedVersion() {
    for (int versionNumber = 0; versionNumber < 2; versionNumber++) {
      List<Object> tasks = borrowTasks(versionNumber);
      assertThat(borrowTasks(versionNumber)).isEqualTo(tasks);

      assertThat(borrowTasks(versionNumber + 1)).doesNotContainAnyElementsOf(tasks);

      assertThat(borrowTasks(versionNumber)).doesNotContainAnyElementsOf(tasks);
    }
  }

  @Test
  void sampleEndsOnceAFlatMapHasFilledAChunk() {
    Set<Long> sampledKeys = new HashSet<>();
    Pipeline pipeline =
        Pipeline.readFrom(Schema.of(KEY))
            .flatMap(
                Schema.of(KEY),
                (row, emitter) -> {
                  sampledKeys.add(row.getLong(KEY));
                  IntStream.range(0, 60_000).forEach(unused -> emitter.addRow());
                })
            .keyBy(KEY)
            .aggregate(Aggregate.count("count"));
    Columns records = new Columns(Schema.of(KEY), 0);
    IntStream.range(0, 10).forEach(key -> records.setLong(0, records.addRows(1), key));

    JobCompiler.compileJob(parameters -> pipeline, 1)
        .computeSampleDigest(
            JobSample.newBuilder()
                .setHeader(BatchHeader.newBuilder().setPlanVersion(3))
                .setRecords(RowCodec.encodeRows(records))
                .build());

    assertThat(sampledKeys).containsOnly(0L, 1L);
  }

  private List<Object> borrowTasks(int versionNumber) {
    return job.callWithProgram(
        BatchHeader.newBuilder()
            .setJobVersion(JobVersion.newBuilder().setNumber(versionNumber))
            .build(),
        program ->
            List.of(
                program.mapTasks.callWithInstance(task -> task),
                program.reduceTasks.callWithInstance(task -> task)));
  }

  @Test
  void acceptsARangeThatIsWidenedToZeroUnderAMaximum() {
    Job job =
        parameters -> {
          Field key = Field.ofInteger("key");
          Field rate =
              Field.ofInteger("rate", parameters.findValue("min", Long::valueOf).orElse(1L), 1_000);
          return Pipeline.readFrom(Schema.of(key, rate)).keyBy(key).aggregate(Aggregate.max(rate));
        };
    JobTester tester = new JobTester(job, Instant.EPOCH);
    tester.addRecord(1, 5).runBatch();

    tester.upgradeJob(job, Map.of("min", "0")).addRecord(1, 0).addRecord(2, 0).runBatch();

    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(JobTester.createRow(1, 5), JobTester.createRow(2, 0));
  }
}
