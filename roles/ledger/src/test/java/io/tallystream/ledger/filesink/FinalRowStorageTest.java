package io.tallystream.ledger.filesink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.KeyMinimum;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Final rows beside a state, in a sink without row history, which merges after every batch. */
class FinalRowStorageTest {
  private static final Field PERIOD = Field.ofDate("period");
  private static final WriteToken TOKEN = new WriteToken(0, 0);
  private static final int ROWS_PER_BATCH = 4_096;
  private static final int BATCH_COUNT = 20;

  /** The batches written in all if each of 20 absorbs the runs of at most twice its size. */
  private static final int MERGED_BATCH_COUNT = 58;

  @TempDir private Path directory;
  private final Random random = new Random(1);
  private final Map<Long, Long> expectedTotals = new HashMap<>();
  private final List<Integer> pageRowCounts = new ArrayList<>();
  private long maxMergeBytes = Long.MAX_VALUE;
  private long batchBytes;
  private Schema schema = Schema.of(Field.ofInteger("key"), Field.ofInteger("total"));

  @Test
  void writesRowsOfDistinctMonthsOnce() throws IOException {
    schema = Schema.of(Field.ofInteger("key"), PERIOD, Field.ofInteger("total"));

    assertThat(publishFinalRows(/* distinct= */ true)).isEqualTo(BATCH_COUNT * ROWS_PER_BATCH);

    assertThat(measureSnapshotLog())
        .isBetween((BATCH_COUNT - 2) * batchBytes * 9 / 10, BATCH_COUNT * batchBytes * 11 / 10);
  }

  @Test
  void rewritesRowsOfOneMonthLogarithmicallyOften() throws IOException {
    assertThat(publishFinalRows(/* distinct= */ true)).isEqualTo(BATCH_COUNT * ROWS_PER_BATCH);

    assertThat(measureSnapshotLog())
        .isBetween(
            (BATCH_COUNT - 2) * batchBytes * 9 / 10, MERGED_BATCH_COUNT * batchBytes * 11 / 10);
  }

  @Test
  void keepsOnlyLatestRowOfRepeatedKeys() throws IOException {
    assertThat(publishFinalRows(/* distinct= */ false)).isEqualTo(ROWS_PER_BATCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void mergesAndScansOneKeyRangeAtATime(boolean distinct) throws IOException {
    maxMergeBytes = 100_000;

    assertThat(publishFinalRows(distinct)).isEqualTo(expectedTotals.size());
    assertThat(pageRowCounts).allMatch(rowCount -> rowCount < 2_500);
  }

  @Test
  void scansAStateOfZerosInPagesThatFitInAMerge() throws IOException {
    int rowCount = 2_000;
    schema =
        new Schema(
            IntStream.range(0, 200).mapToObj(index -> Field.ofInteger("f" + index)).toList());
    Columns rows = new Columns(schema, 0);
    rows.addRows(rowCount);
    Arrays.setAll(rows.getColumn(0), row -> row);
    StateChanges changes =
        StateChanges.newBuilder()
            .addSteps(
                StateStep.newBuilder()
                    .setReset(
                        StateShape.newBuilder().setLayout(TableLayouts.describeSchema(schema, 1))))
            .addSteps(StateStep.newBuilder().setAppendedRows(RowCodec.encodeRows(rows)))
            .build();
    Commit commit =
        new Commit(
            new CommitSummary(new PartitionHead(0, 1, 1), ByteSlice.EMPTY),
            PackedRows.EMPTY,
            PackedRows.EMPTY,
            PackedRows.EMPTY);
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        FileSink sink =
            FileSink.openSink(
                new SinkSpec("cluster", 0, 1, 1, new JobSchemas(schema, schema, 1, 1)),
                new StoreContext(disk, new Metrics(), 1 << 30, 1),
                new FileSink.Options(600, 1 << 20, FileSink.DEFAULT_PREFIX, 800_000))) {
      sink.commitStates(
          TOKEN, List.of(new StateCommit(commit, ByteSlice.wrap(changes.toByteArray()), false)));
      sink.publishBatch(
          TOKEN, 1, 1, new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0));

      for (long position = StateSink.FIRST_SLOT_POSITION; position != 0; ) {
        StateSink.TotalsPage page =
            sink.readTotalsPage(1, 0, new KeyFilter(List.of(), rows), KeyMinimum.NONE, position)
                .orElseThrow();
        pageRowCounts.add(page.rows().stream().mapToInt(PackedRows::rowCount).sum());
        position = page.nextKeyPosition();
      }
    }

    assertThat(pageRowCounts).allMatch(count -> count * 200 * Long.BYTES <= 800_000);
    assertThat(pageRowCounts.stream().mapToInt(count -> count).sum()).isEqualTo(rowCount);
  }

  /** Returns the number of totals at the end. */
  private int publishFinalRows(boolean distinct) throws IOException {
    SinkSpec spec =
        new SinkSpec(
            "cluster", 0, 1, 1, new JobSchemas(schema, schema, schema.getFieldCount() - 1, 1));
    // The log has one file, which therefore keeps all that was written.
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        FileSink sink =
            FileSink.openSink(
                spec,
                new StoreContext(disk, new Metrics(), 1 << 30, 1),
                new FileSink.Options(600, 1 << 20, FileSink.DEFAULT_PREFIX, maxMergeBytes))) {
      for (long batch = 1; batch <= BATCH_COUNT; batch++) {
        sink.commitStates(
            TOKEN, List.of(createCommit(batch, distinct ? batch * ROWS_PER_BATCH : 0)));
        sink.publishBatch(
            TOKEN,
            batch,
            batch,
            new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0));
        while (sink.compactStorage(new Retention(batch, batch, batch, 0))) {}
      }
      List<PackedRows> chunks = new ArrayList<>();
      long keyPosition = 0;
      do {
        StateSink.TotalsPage page =
            sink.readTotalsPage(
                    BATCH_COUNT,
                    0,
                    new KeyFilter(List.of(), new Columns(schema, 0)),
                    KeyMinimum.NONE,
                    keyPosition)
                .orElseThrow();
        chunks.addAll(page.rows());
        pageRowCounts.add(page.rows().stream().mapToInt(PackedRows::rowCount).sum());
        keyPosition = page.nextKeyPosition();
      } while (keyPosition != 0);
      assertThat(collectFirstTotals(chunks)).isEqualTo(expectedTotals);
      List<PackedRows> imageRows = new ArrayList<>();
      long position = 0;
      do {
        StateSink.ImagePage page = sink.readImage(BATCH_COUNT, 0, position).orElseThrow();
        imageRows.addAll(page.rows());
        position = page.nextPosition();
      } while (position != 0);
      assertThat(collectFirstTotals(imageRows)).isEqualTo(expectedTotals);
      return chunks.stream().mapToInt(PackedRows::rowCount).sum();
    }
  }

  private Map<Long, Long> collectFirstTotals(List<PackedRows> chunks) {
    Columns rows = new Columns(schema, 0);
    chunks.forEach(chunk -> chunk.appendTo(rows));
    Map<Long, Long> totals = new HashMap<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      totals.putIfAbsent(rows.getLong(0, row), rows.getLong(schema.getFieldIndex("total"), row));
    }
    return totals;
  }

  private StateCommit createCommit(long batch, long firstKey) {
    Columns rows = new Columns(schema, 0);
    for (int index = 0; index < ROWS_PER_BATCH; index++) {
      long total = random.nextLong(1L << 40);
      if (schema.fields().contains(PERIOD)) {
        EncodedRowsCodec.appendValues(rows, firstKey + index, 31 * batch, total);
      } else {
        EncodedRowsCodec.appendValues(rows, firstKey + index, total);
      }
      expectedTotals.put(firstKey + index, total);
    }
    PackedRows finalRows = PackedRows.encodeRows(rows);
    batchBytes = finalRows.bytes().length();
    StateStep.Builder reset =
        StateStep.newBuilder()
            .setReset(
                StateShape.newBuilder()
                    .setLayout(TableLayouts.describeSchema(schema, schema.getFieldCount() - 1)));
    return new StateCommit(
        new Commit(
            new CommitSummary(new PartitionHead(0, batch, batch), ByteSlice.EMPTY),
            PackedRows.EMPTY,
            finalRows,
            PackedRows.EMPTY),
        batch == 1
            ? ByteSlice.wrap(StateChanges.newBuilder().addSteps(reset).build().toByteArray())
            : ByteSlice.EMPTY,
        false);
  }

  private long measureSnapshotLog() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("sink-snapshots"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }
}
