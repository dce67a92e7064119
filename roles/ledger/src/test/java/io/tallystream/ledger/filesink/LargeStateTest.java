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
import io.tallystream.ledger.store.KeyRange;
import io.tallystream.ledger.store.Resources;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StatePosition;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A state whose rows and stored records far exceed the heap for a merge. */
class LargeStateTest {
  private static final Schema SCHEMA = Schema.of(Field.ofInteger("key"), Field.ofInteger("total"));
  private static final JobSchemas SCHEMAS = new JobSchemas(SCHEMA, SCHEMA, 1, 1);
  private static final SinkSpec SPEC = new SinkSpec("cluster", 0, 1, 1, SCHEMAS);
  private static final SinkManifest MANIFEST =
      new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0);
  private static final WriteToken TOKEN = new WriteToken(0, 0);
  private static final long MAX_MERGE_BYTES = 40_000;
  private static final long NEVER_DUE_BYTES = 1 << 30;

  @TempDir private Path directory;
  private final Random random = new Random(1);
  private final Metrics metrics = new Metrics();
  private final Map<Long, Long> expectedTotals = new HashMap<>();
  private final DecodeBudget budget = new DecodeBudget(MAX_MERGE_BYTES);
  private FileSystemDisk disk;
  private long batch;

  @BeforeEach
  void openDisk() throws IOException {
    disk = FileSystemDisk.openDirectory(directory);
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @Test
  void bootstrapsAStandbyInPagesWhileBothSinksCompact() throws IOException {
    WriteToken token = new WriteToken(0, 1);
    try (FileSink primary = openSink("primary", 1);
        FileSink standby = openSink("standby", 1)) {
      publishBatches(primary, 100, 500);
      standby.discardCommits(TOKEN, true);
      List<RecordReference> staged = new ArrayList<>();
      int restartCount = 0;
      StateSink.StatePage page =
          primary.readStatePage(batch, 0, StatePosition.getDefaultInstance()).orElseThrow();
      while (page.nextPosition().isPresent()) {
        assertThat(page.records().stream().mapToLong(ByteSlice::length).sum())
            .isLessThan(MAX_MERGE_BYTES);
        staged.addAll(standby.stageState(token, page.records()));
        if (page.nextPosition().get().getRecordIndex() == 0) {
          staged.clear();
          restartCount++;
        }
        compactSink(primary);
        compactSink(standby);
        page = primary.readStatePage(batch, 0, page.nextPosition().get()).orElseThrow();
      }
      assertThat(restartCount).isOne();
      standby.bootstrapState(
          token,
          new PartitionHead(0, batch, batch),
          new StateSink.PartitionImage(page.rows().rows(), staged, page.records()));
      standby.publishBatch(token, batch, batch, MANIFEST);
    }
    try (FileSink standby = openSink("standby", 1)) {
      assertThat(readTotals(standby, createFilter(List.of(), 0))).isEqualTo(expectedTotals);
    }
  }

  @Test
  void mergesDeltasBeforeTheirIndexEntriesExceedTheHeap() throws IOException {
    try (FileSink sink = openSink("sink", NEVER_DUE_BYTES)) {
      publishBatches(sink, 600, 1);
      // The history keeps every delta, so only their count can make a merge due.
      while (sink.compactStorage(new Retention(batch, batch, batch, NEVER_DUE_BYTES))) {}
      assertThat(metrics.getMetric("ledger_compactions_total", "").value().get()).isPositive();
    }
  }

  @Test
  void buildsNoFiltersBeyondTheirShareOfTheHeap() throws IOException {
    try (FileSink sink = openSink("sink", NEVER_DUE_BYTES)) {
      publishBatches(sink, 200, 500);
    }
    Resources.openWith(
            resources -> {
              SinkFiles files = new SinkFiles(SPEC, createContext(), "sink", resources);
              VersionReader reader =
                  new VersionReader(SCHEMAS, files, metrics, createOptions("sink", 1));
              PartitionIndex.Version version = files.index.getPartition(0).getVersion(batch);
              for (long key = 0; key < 100_000; key += 9_999) {
                assertThat(
                        collectTotals(
                            reader.readTotals(
                                version, createFilter(List.of(0), key), KeyRange.ALL)))
                    .isEqualTo(Map.of(key, expectedTotals.get(key)));
              }
              assertThat(Layer.sumFilterBytes(version.state().deltas()))
                  .isBetween(MAX_MERGE_BYTES / 2, MAX_MERGE_BYTES + 1_000);
              return resources;
            })
        .close();
  }

  @Test
  void lookupAndMergeOfALargeRecordWaitForTheSharedBudget() throws Exception {
    try (FileSink sink = openSink("sink", 1)) {
      publishBatches(sink, 1, 20_000);
      assertThat(runAfterReservation(() -> readTotals(sink, createFilter(List.of(0), 7))))
          .isEqualTo(Map.of(7L, expectedTotals.get(7L)));
      assertThat(runAfterReservation(() -> sink.compactStorage(getRetention()))).isTrue();
    }
  }

  /** Checks that {@code task} blocks while the whole budget is reserved, and returns its result. */
  private <T> T runAfterReservation(Callable<T> task) throws Exception {
    FutureTask<T> result = new FutureTask<>(task);
    Thread thread = new Thread(result);
    Thread.State state =
        budget.runDecoding(
            RecordReference.newBuilder().setLength(1 << 30).build(),
            () -> {
              thread.start();
              Thread.State current;
              do {
                Thread.onSpinWait();
                current = thread.getState();
              } while (current != Thread.State.WAITING && current != Thread.State.TERMINATED);
              return current;
            });
    assertThat(state).isEqualTo(Thread.State.WAITING);
    return result.get();
  }

  private FileSink openSink(String prefix, long compactionMinBytes) throws IOException {
    return FileSink.openSink(SPEC, createContext(), createOptions(prefix, compactionMinBytes));
  }

  private FileSink.Options createOptions(String prefix, long compactionMinBytes) {
    return new FileSink.Options(600, compactionMinBytes, prefix, MAX_MERGE_BYTES, budget);
  }

  private StoreContext createContext() {
    return new StoreContext(disk, metrics, 32 << 10, random.nextLong());
  }

  private Retention getRetention() {
    return new Retention(batch, batch, batch, 0);
  }

  private void compactSink(FileSink sink) throws IOException {
    while (sink.compactStorage(getRetention())) {}
  }

  private void publishBatches(FileSink sink, int batchCount, int rowCount) throws IOException {
    for (int index = 0; index < batchCount; index++) {
      StateChanges.Builder changes = StateChanges.newBuilder();
      if (++batch == 1) {
        changes.addSteps(
            StateStep.newBuilder()
                .setReset(
                    StateShape.newBuilder().setLayout(TableLayouts.describeSchema(SCHEMA, 1))));
      }
      int firstKey = expectedTotals.size();
      Columns rows = new Columns(SCHEMA, 0);
      for (long key = firstKey; key < firstKey + rowCount; key++) {
        expectedTotals.put(key, random.nextLong(1L << 40));
        EncodedRowsCodec.appendValues(rows, key, expectedTotals.get(key));
      }
      changes.addSteps(
          StateStep.newBuilder().setRowCount(firstKey).setAppendedRows(RowCodec.encodeRows(rows)));
      Commit commit =
          new Commit(
              new CommitSummary(new PartitionHead(0, batch, batch), ByteSlice.EMPTY),
              PackedRows.EMPTY,
              PackedRows.EMPTY,
              PackedRows.EMPTY);
      sink.commitStates(
          TOKEN,
          List.of(new StateCommit(commit, ByteSlice.wrap(changes.build().toByteArray()), false)));
      sink.publishBatch(TOKEN, batch, batch, MANIFEST);
    }
  }

  private static KeyFilter createFilter(List<Integer> fieldIndexes, long key) {
    Columns values = new Columns(SCHEMA, 1);
    EncodedRowsCodec.appendValues(values, key, 0);
    return new KeyFilter(fieldIndexes, values);
  }

  private Map<Long, Long> readTotals(FileSink sink, KeyFilter filter) throws IOException {
    return collectTotals(sink.readTotals(batch, 0, filter).orElseThrow());
  }

  private static Map<Long, Long> collectTotals(List<PackedRows> chunks) {
    Columns rows = new Columns(SCHEMA, 0);
    chunks.forEach(chunk -> chunk.appendTo(rows));
    return IntStream.range(0, rows.getRowCount())
        .boxed()
        .collect(Collectors.toMap(row -> rows.getLong(0, row), row -> rows.getLong(1, row)));
  }
}
