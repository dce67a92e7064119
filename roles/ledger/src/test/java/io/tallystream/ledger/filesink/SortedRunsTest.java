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
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Final rows of several months, in a sink whose merges hold far fewer rows than it stores. */
class SortedRunsTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.ofInteger("account"),
          Field.ofDate("period"),
          Field.ofInteger("item"),
          Field.ofInteger("total"));
  private static final SinkSpec SPEC =
      new SinkSpec("cluster", 0, 1, 1, new JobSchemas(SCHEMA, SCHEMA, 3, 1));
  private static final SinkManifest MANIFEST =
      new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0);
  private static final WriteToken TOKEN = new WriteToken(0, 0);
  private static final int BATCH_COUNT = 60;
  private static final int MONTH_COUNT = 6;
  private static final int ACCOUNT_COUNT = 300;

  @TempDir private Path directory;
  private final Random random = new Random(1);
  private final Map<List<Long>, List<Long>> expectedRows = new HashMap<>();

  @Test
  void answersLookupsAndFilteredScansAfterARestart() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      try (FileSink sink = openSink(disk, "primary")) {
        publishBatches(sink);
      }
      try (FileSink sink = openSink(disk, "primary")) {
        checkReads(sink);
      }
    }
  }

  /** The standby's chunks are unsorted, like those of formats 1 to 3. */
  @Test
  void bootstrapsInPagesDuringACompactionAndSortsThemAcrossRestarts() throws IOException {
    Retention retention = new Retention(BATCH_COUNT, BATCH_COUNT, BATCH_COUNT, 0);
    WriteToken token = new WriteToken(0, 1);
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      try (FileSink primary = openSink(disk, "primary");
          FileSink standby = openSink(disk, "standby")) {
        publishBatches(primary);
        standby.discardCommits(TOKEN, true);
        StateSink.ImagePage page = primary.readImage(BATCH_COUNT, 0, 0).orElseThrow();
        standby.bootstrapState(
            token,
            new PartitionHead(0, BATCH_COUNT, 0),
            new StateSink.PartitionImage(page.rows(), page.state()));
        while (page.nextPosition() != 0) {
          assertThat(page.rows().stream().mapToInt(PackedRows::rowCount).sum())
              .isLessThan(expectedRows.size() / MONTH_COUNT);
          page = primary.readImage(BATCH_COUNT, 0, page.nextPosition()).orElseThrow();
          standby.restoreFinalRows(token, new TreeMap<>(Map.of(0, page.rows())));
          primary.compactStorage(retention);
        }
        standby.publishBatch(token, BATCH_COUNT, 0, MANIFEST);
      }
      for (int restart = 0; restart < 3; restart++) {
        try (FileSink standby = openSink(disk, "standby")) {
          standby.compactStorage(retention);
          checkReads(standby);
        }
      }
      try (FileSink standby = openSink(disk, "standby")) {
        assertThat(standby.readImage(BATCH_COUNT, 0, 0).orElseThrow().nextPosition())
            .isEqualTo(StateSink.RETRY_POSITION);
        while (standby.compactStorage(retention)) {}
        assertThat(standby.readImage(BATCH_COUNT, 0, 0).orElseThrow().nextPosition()).isPositive();
        checkReads(standby);
      }
    }
  }

  private FileSink openSink(FileSystemDisk disk, String prefix) throws IOException {
    return FileSink.openSink(
        SPEC,
        new StoreContext(disk, new Metrics(), 64 << 10, random.nextLong()),
        new FileSink.Options(600, 1 << 20, prefix, 150_000));
  }

  private void checkReads(FileSink sink) throws IOException {
    for (long account = 0; account <= ACCOUNT_COUNT; account++) {
      checkRead(sink, 0, account, KeyMinimum.NONE);
    }
    for (long month = 0; month <= MONTH_COUNT; month++) {
      checkRead(sink, 1, 31 * month, KeyMinimum.NONE);
      checkRead(sink, 0, 0, new KeyMinimum(1, 31 * month));
    }
  }

  private void checkRead(FileSink sink, int field, long value, KeyMinimum minimum)
      throws IOException {
    Columns values = new Columns(SCHEMA, 1);
    values.setLong(field, values.addRows(1), value);
    Columns rows = new Columns(SCHEMA, 0);
    long position = 0;
    do {
      StateSink.TotalsPage page =
          sink.readTotalsPage(
                  BATCH_COUNT, 0, new KeyFilter(List.of(field), values), minimum, position)
              .orElseThrow();
      minimum.selectRows(SCHEMA, page.rows()).forEach(chunk -> chunk.appendTo(rows));
      position = page.nextKeyPosition();
    } while (position != 0);
    Set<List<Long>> expected =
        expectedRows.values().stream()
            .filter(
                row -> row.get(field) == value && row.get(minimum.fieldIndex()) >= minimum.value())
            .collect(Collectors.toSet());
    assertThat(new HashSet<>(listRows(rows))).isEqualTo(expected).hasSize(rows.getRowCount());
  }

  private static List<List<Long>> listRows(Columns rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(
            row ->
                IntStream.range(0, SCHEMA.getFieldCount())
                    .mapToObj(field -> rows.getLong(field, row))
                    .toList())
        .toList();
  }

  /** Keys repeat, and the rows of account 0 span several blocks. The last batches stay unmerged. */
  private void publishBatches(FileSink sink) throws IOException {
    StateStep.Builder reset =
        StateStep.newBuilder()
            .setReset(StateShape.newBuilder().setLayout(TableLayouts.describeSchema(SCHEMA, 3)));
    ByteSlice changes =
        ByteSlice.wrap(StateChanges.newBuilder().addSteps(reset).build().toByteArray());
    for (long batch = 1; batch <= BATCH_COUNT; batch++) {
      Columns rows = new Columns(SCHEMA, 0);
      for (int item = 0; item < 500; item++) {
        EncodedRowsCodec.appendValues(
            rows,
            random.nextInt(4) == 0 ? 0 : random.nextInt(ACCOUNT_COUNT),
            31L * random.nextInt(MONTH_COUNT),
            item,
            batch);
      }
      listRows(rows).forEach(row -> expectedRows.put(row.subList(0, 3), row));
      CommitSummary summary =
          new CommitSummary(new PartitionHead(0, batch, batch), ByteSlice.EMPTY);
      Commit commit =
          new Commit(summary, PackedRows.EMPTY, PackedRows.encodeRows(rows), PackedRows.EMPTY);
      sink.commitStates(TOKEN, List.of(new StateCommit(commit, changes, false)));
      sink.publishBatch(TOKEN, batch, batch, MANIFEST);
      while (sink.compactStorage(new Retention(batch - 1, batch - 1, batch, 0))) {}
    }
  }
}
