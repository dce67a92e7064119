package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.PartitionOutput;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the keyed stage gives to functions, and to the ledger beside its rows. */
class KeyedStageTest {
  private static final Field NAME = Field.ofString("name");
  private static final Field RESULT = Field.ofInteger("result");
  private static final Field RATE = Field.ofInteger("rate");
  private static final Schema SCHEMA = Schema.of(NAME);
  private static final RecordStream INPUT = Pipeline.readFrom(SCHEMA);
  private static final Pipeline COUNT = INPUT.keyBy(NAME).aggregate(Aggregate.count("count"));
  private static final LookupTable RATES = LookupTable.of("rates", NAME, RATE);
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void functionSeesItsBatchAndPlanTime() {
    Field time = Field.ofInteger("time");
    Pipeline pipeline =
        INPUT
            .keyBy(NAME)
            .process(
                List.of(RESULT, time),
                List.of(),
                (row, state) ->
                    state
                        .setLong(RESULT, row.getBatchContext().batch())
                        .setLong(time, state.getBatchContext().planTimeMillis()));
    JobTester tester = new JobTester(parameters -> pipeline, START);
    tester.runBatch();

    assertThat(tester.advanceTime(Duration.ofMillis(5)).addRecord("a").runBatch().changedRows())
        .containsExactly(createRow("a", 2, START.toEpochMilli() + 5));
  }

  @Test
  void rejectsRecordThatLeavesRequiredOutputUnset() {
    Field level = Field.ofInteger("level", 1, 9);
    Pipeline pipeline =
        INPUT
            .keyBy(NAME)
            .process(List.of(RESULT, level), List.of(), (row, state) -> state.setLong(RESULT, 1));
    JobTester tester = new JobTester(parameters -> pipeline, START);

    assertThat(tester.addRecord("a").runBatch().getRejectReasons())
        .containsExactly("invalid_value: level");
    assertThat(tester.getLedgerRows()).isEmpty();
  }

  @Test
  void outputHashCoversStrings() {
    Field text = Field.ofString("text");
    assertThat(List.of("a", "b"))
        .map(
            value ->
                INPUT
                    .keyBy(NAME)
                    .process(
                        List.of(text), List.of(), (row, state) -> state.setString(text, value)))
        .map(pipeline -> runBatch(createRunner(pipeline, 1), createRows(1, index -> "key")).get(0))
        .map(PartitionOutput::getOutputHash)
        .doesNotHaveDuplicates();
  }

  @Test
  void exportHasEveryRowOfLargePartition() {
    LocalRunner runner = createRunner(COUNT, 1);
    runBatch(runner, createRows(12_000, index -> "k".repeat(1_000) + index));

    List<EncodedRows> chunks = runner.getStates().get(0).exportRows();

    assertThat(chunks).hasSizeGreaterThan(2);
    assertThat(chunks.stream().mapToInt(EncodedRows::getRowCount).sum()).isEqualTo(12_000);
  }

  @Test
  void chargesRecordFilteredAfterJoinToItsSite() {
    Pipeline pipeline =
        INPUT
            .join(RATES)
            .filter(row -> row.getString(NAME).startsWith("kept"))
            .keyBy(NAME)
            .aggregate(Aggregate.count("count"));
    List<TestRange> sites =
        List.of(
            TestRange.encodeRange(0, 7, 0, createRows(50, index -> "kept" + index), 50),
            TestRange.encodeRange(0, 8, 0, createRows(50, index -> "dropped" + index), 50));
    TestRange range =
        new TestRange(
            sites.get(0).plan().toBuilder().setRecordCount(100).build(),
            sites.stream().flatMap(site -> site.blocks().stream()).toList());

    Map<Long, Long> countsBySite = new TreeMap<>();
    for (PartitionOutput output :
        createRunner(pipeline, 4).runBatch(createHeader(1, 1).build(), List.of(range))) {
      for (int index = 0; index < output.getFilteredCountsCount(); index++) {
        countsBySite.merge(
            output.getFilteredSiteIds(index), output.getFilteredCounts(index), Long::sum);
      }
    }

    assertThat(countsBySite).isEqualTo(Map.of(8L, 50L));
  }

  @Test
  void versionOnePlanDropsTableThatItsJobDoesNotJoin() {
    Pipeline joining = INPUT.join(RATES).keyBy(NAME).aggregate(Aggregate.count("count"));
    LocalRunner runner =
        new LocalRunner(JobCompiler.compileVersions(joining, (version, jar) -> COUNT, 1), 1);
    Columns rates = new Columns(RATES.getSchema(), 0);
    IntStream.range(0, 10_000).forEach(index -> rates.setString(0, rates.addRows(1), "k" + index));
    runner.runBatch(
        createHeader(1, 0)
            .addCommands(
                JobCommands.createLookupChunk(
                    LookupChunks.encodeChunk(RATES, rates, 1).setLast(true).build()))
            .build(),
        List.of());
    long loadedBytes = runner.getStates().get(0).getRetainedBytes();

    runner.runBatch(
        createHeader(2, 0).setJobVersion(JobVersion.newBuilder().setNumber(1)).build(), List.of());

    assertThat(runner.getStates().get(0).getRetainedBytes()).isLessThan(loadedBytes / 2);
  }

  private static LocalRunner createRunner(Pipeline pipeline, int partitionCount) {
    return new LocalRunner(
        JobCompiler.compileJob(parameters -> pipeline, partitionCount), partitionCount);
  }

  private static BatchHeader.Builder createHeader(long batch, int rangeCount) {
    return BatchHeader.newBuilder().setBatch(batch).setRangeCount(rangeCount);
  }

  private static List<PartitionOutput> runBatch(LocalRunner runner, Columns rows) {
    return runner.runBatch(
        createHeader(1, 1).build(), List.of(TestRange.encodeRange(0, 0, 0, rows, 50)));
  }

  private static Columns createRows(int rowCount, IntFunction<String> getName) {
    Columns rows = new Columns(SCHEMA, rowCount);
    for (int index = 0; index < rowCount; index++) {
      rows.setString(0, rows.addRows(1), getName.apply(index));
    }
    return rows;
  }
}
