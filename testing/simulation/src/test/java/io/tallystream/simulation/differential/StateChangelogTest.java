package io.tallystream.simulation.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.engine.PartitionState;
import io.tallystream.engine.ReduceResult;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.KeyMinimum;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.changelog.StateImage;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.runtime.Metrics;
import io.tallystream.simulation.model.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random pipelines twice: from lineage with keyed rows, and through the file sink's changelog,
 * from which the state is often restored. The first batches may be of release 0.1.
 */
class StateChangelogTest {
  private static final WriteToken TOKEN = new WriteToken(0, 0);
  private static final int BATCH_COUNT = 24;

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresTheStateOfLineageAndServesItsRows(int seed) throws IOException {
    checkBatches(seed, Long.MAX_VALUE);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mergesAndSendsAStateThatExceedsTheHeapInParts(int seed) throws IOException {
    checkBatches(seed, 2_048);
  }

  private static void checkBatches(int seed, long maxMergeBytes) throws IOException {
    try (Run run = new Run(seed, maxMergeBytes)) {
      for (int batch = 1; batch <= BATCH_COUNT; batch++) {
        run.publishNextBatch();
        run.compactAndReopen();
        run.checkReads();
        run.restoreStates();
      }
      for (int batch = 1; batch <= BATCH_COUNT; batch++) {
        run.checkChangedRows(batch);
      }
      assertThat(run.metrics.getMetric("ledger_sink_damage_total", "").value().get()).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesTheImagesOfReducers(int seed) throws IOException {
    try (Run run = new Run(seed)) {
      for (int batch = 1; batch <= BATCH_COUNT; batch++) {
        run.publishNextBatch();
        for (PartitionState state : run.lineageStates) {
          run.offerChunks(state.writeCheckpoint());
        }
        run.sink.compactStorage(new Retention(batch, batch, batch, Long.MAX_VALUE / 4));
        run.compactAndReopen();
        run.checkReads();
        run.restoreStates();
      }
      for (int batch = 1; batch <= BATCH_COUNT; batch++) {
        run.checkChangedRows(batch);
      }
      assertThat(run.countReceivedImages()).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "otherHash", "missingChunk", "discard", "pinnedBatch"})
  void installsAnImageOnlyWithoutAnObstacle(String obstacle) throws IOException {
    try (Run run = new Run(2)) {
      run.publishNextBatch();
      StateImage image = StateImage.readImage(run.lineageStates.get(0).writeCheckpoint());
      long outputHash = image.header().getOutputHash() + (obstacle.equals("otherHash") ? 1 : 0);
      List<ByteSlice> chunks = new ArrayList<>();
      new StateImage(image.header().toBuilder().setOutputHash(outputHash).build(), image.content())
          .writeImage(chunks::add);

      run.offerChunks(
          obstacle.equals("missingChunk") ? chunks.subList(0, chunks.size() - 1) : chunks);
      if (obstacle.equals("discard")) {
        run.sink.discardCommits(TOKEN, false);
      }
      run.sink.compactStorage(
          new Retention(1, obstacle.equals("pinnedBatch") ? 0 : 1, 1, Long.MAX_VALUE / 4));

      assertThat(run.countReceivedImages()).isEqualTo(obstacle.equals("none") ? 1 : 0);
    }
  }

  @Test
  void refusesStateOfAnotherPlan() throws IOException {
    try (Run run = new Run(2)) {
      run.publishNextBatch();
      run.publishNextBatch();

      assertThat(run.sink.readState(1, getPlanHash(1), 0)).isPresent();
      assertThat(run.sink.readState(1, getPlanHash(2), 0)).isEmpty();
      assertThat(run.sink.readState(3, getPlanHash(3), 0)).isEmpty();
      assertThat(run.sink.readChanges(1, getPlanHash(1), 2, getPlanHash(2), 0)).isPresent();
      assertThat(run.sink.readChanges(1, getPlanHash(7), 2, getPlanHash(2), 0)).isEmpty();
      assertThat(run.sink.readChanges(2, getPlanHash(2), 1, getPlanHash(1), 0)).isEmpty();
      run.sink.discardCommits(TOKEN, true);
      assertThat(run.sink.readState(2, getPlanHash(2), 0)).isEmpty();
    }
  }

  @Test
  void asksForRowsWhileTheyAreFollowed() throws IOException {
    try (Run run = new Run(2)) {
      run.publishNextBatch();
      assertThat(run.sink.getMinOmittedRowCount()).isEqualTo(1);

      run.checkChangedRows(1);
      assertThat(run.sink.getMinOmittedRowCount()).isEqualTo(Integer.MAX_VALUE);

      run.publishNextBatch();
      run.publishNextBatch();
      run.sink.compactStorage(new Retention(3, 3, 3, 0));
      assertThat(run.sink.getMinOmittedRowCount()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void derivesOmittedRowsWhileACompactionDeletesTheirImage(int seed) throws IOException {
    try (Run run = new Run(seed)) {
      while (run.batch < 8) {
        run.sink.close(); // Each batch gets its own files.
        run.sink = run.openSink();
        run.publishNextBatch();
      }
      AtomicInteger readCount = new AtomicInteger();
      run.disk.readListener =
          () -> {
            // The first read is that of the batch's list of commits.
            if (readCount.incrementAndGet() == 2) {
              for (int step = 0; step < 64; step++) {
                run.sink.compactStorage(new Retention(8, 7, 7, 0));
              }
            }
          };

      run.checkChangedRows(8);

      assertThat(run.metrics.getMetric("ledger_sink_damage_total", "").value().get()).isZero();
    }
  }

  @Test
  void appliesOrRefusesMutatedChanges() throws IOException {
    try (Run run = new Run(4)) {
      while (run.batch < 6) {
        run.publishNextBatch();
      }
      List<ByteSlice> chunks = new ArrayList<>();
      for (long batch = 1; batch <= run.batch; batch++) {
        chunks.add(run.sink.readCommits(batch, 0, 1).orElseThrow().get(0).changes());
      }
      int refusedCount = 0;
      for (int round = 0; round < 500; round++) {
        List<ByteSlice> mutated = new ArrayList<>(chunks);
        int index = run.random.nextInt(chunks.size());
        byte[] bytes = ByteStrings.wrapSlice(chunks.get(index)).toByteArray();
        if (bytes.length > 0) {
          bytes[run.random.nextInt(Math.min(64, bytes.length))] ^=
              (byte) (1 << run.random.nextInt(8));
        }
        mutated.set(index, ByteSlice.wrap(bytes));
        try {
          StateReplica.applyChunks(mutated);
        } catch (MalformedDataException expected) {
          refusedCount++;
        }
      }
      assertThat(refusedCount).isPositive();
    }
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 60);
  }

  private static long getPlanHash(long batch) {
    return 1_000 + batch;
  }

  private static final class Run implements AutoCloseable {
    final EngineModelTest.Scenario scenario;
    final Random random;
    final Metrics metrics = new Metrics();
    final PageCacheDisk disk;
    final SinkSpec spec;
    final int version1BatchCount;
    final int lastVersion2Batch;
    final List<PartitionState> lineageStates = new ArrayList<>();
    final List<PartitionState> restoredStates = new ArrayList<>();
    final List<Map<List<Object>, List<Object>>> totals = new ArrayList<>();
    final Map<Long, List<List<Object>>> changedRowsByBatch = new HashMap<>();
    final Map<Integer, StateReplica> warmStates = new HashMap<>();
    final Map<Integer, Long> warmBatches = new HashMap<>();
    final long maxMergeBytes;
    FileSink sink;
    long batch;

    Run(int seed) throws IOException {
      this(seed, Long.MAX_VALUE);
    }

    Run(int seed, long maxMergeBytes) throws IOException {
      this.maxMergeBytes = maxMergeBytes;
      scenario = new EngineModelTest.Scenario(seed);
      random = scenario.random;
      disk = new PageCacheDisk(seed);
      spec = new SinkSpec("cluster", 0, 1, scenario.partitionCount, scenario.schemas);
      version1BatchCount = seed % 3 == 0 ? 4 : 0;
      lastVersion2Batch = seed > 40 ? 8 : BATCH_COUNT;
      for (int partition : spec.listPartitions()) {
        lineageStates.add(scenario.job.createState(partition));
        restoredStates.add(scenario.job.createState(partition));
        totals.add(new HashMap<>());
      }
      sink = openSink();
    }

    @Override
    public void close() throws IOException {
      sink.close();
    }

    void publishNextBatch() throws IOException {
      BatchHeader.Builder header = createHeader();
      List<TestRange> ranges = new ArrayList<>();
      for (int count = batch <= 2 ? 2 : random.nextInt(4); count > 0; count--) {
        ranges.add(scenario.createRange(ranges.size()));
      }
      header.setRangeCount(ranges.size());
      BitSet partitions = new BitSet();
      partitions.set(0, scenario.partitionCount);
      List<ByteSlice[]> mapped =
          ranges.stream()
              .map(
                  range ->
                      scenario.job.mapRange(
                          header.build(), range.plan(), range.blocks(), partitions))
              .toList();
      changedRowsByBatch.put(batch, new ArrayList<>());
      List<StateCommit> commits = new ArrayList<>();
      for (int partition : spec.listPartitions()) {
        List<ByteSlice> shuffleBlocks = mapped.stream().map(range -> range[partition]).toList();
        PartitionOutput expected =
            completeOutput(
                lineageStates.get(partition).applyBatch(header.build(), shuffleBlocks), ranges);
        PartitionOutput output =
            completeOutput(
                restoredStates
                    .get(partition)
                    .applyBatchWithChanges(
                        header.build(),
                        shuffleBlocks,
                        random.nextInt(4) == 0 ? Integer.MAX_VALUE : 1),
                ranges);
        assertThat(output.getOutputHash()).isEqualTo(expected.getOutputHash());
        changedRowsByBatch
            .get(batch)
            .addAll(decodeRows(EncodedRowsCodec.toPacked(expected.getRows())));
        for (EncodedRows rows : List.of(expected.getRows(), expected.getFinalRows())) {
          decodeRows(EncodedRowsCodec.toPacked(rows))
              .forEach(row -> totals.get(partition).put(scenario.getKey(row), row));
        }
        commits.add(createCommit(output));
      }
      sink.commitStates(TOKEN, commits);
      sink.publishBatch(
          TOKEN,
          batch,
          getPlanHash(batch),
          new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0));
    }

    void offerChunks(List<ByteSlice> chunks) throws IOException {
      for (ByteSlice chunk : chunks) {
        sink.storeImageChunk(chunk);
      }
    }

    long countReceivedImages() {
      return metrics.getMetric("ledger_received_images_total", "").value().get();
    }

    void compactAndReopen() throws IOException {
      boolean moreDue = random.nextBoolean();
      while (moreDue) {
        moreDue = sink.compactStorage(new Retention(batch, batch, batch, Long.MAX_VALUE / 4));
      }
      if (random.nextInt(6) == 0) {
        sink.close();
        sink = openSink();
      }
    }

    void checkReads() throws IOException {
      Schema schema = scenario.schemas.outputSchema();
      for (int partition : spec.listPartitions()) {
        List<List<Object>> expected = List.copyOf(totals.get(partition).values());
        assertSameRows(
            sink.readTotals(batch, partition, new KeyFilter(List.of(), new Columns(schema, 0))),
            expected);
        assertSameRows(
            scanPages(partition, new KeyFilter(List.of(), new Columns(schema, 0))), expected);
        int lastKeyField = scenario.schemas.keyFieldCount() - 1;
        for (List<Object> row : expected.subList(0, Math.min(1, expected.size()))) {
          assertSameRows(
              scanPages(
                  partition,
                  new KeyFilter(
                      List.of(lastKeyField), TestRows.createColumns(schema, List.of(row)))),
              expected.stream()
                  .filter(other -> other.get(lastKeyField).equals(row.get(lastKeyField)))
                  .toList());
        }
        for (int count = 0; count < 8 && !expected.isEmpty(); count++) {
          List<Object> row = expected.get(random.nextInt(expected.size()));
          int fieldCount =
              random.nextBoolean()
                  ? scenario.schemas.partitionFieldCount()
                  : scenario.schemas.keyFieldCount();
          KeyFilter filter =
              new KeyFilter(
                  IntStream.range(0, fieldCount).boxed().toList(),
                  TestRows.createColumns(schema, List.of(row)));
          List<List<Object>> matches =
              expected.stream()
                  .filter(other -> other.subList(0, fieldCount).equals(row.subList(0, fieldCount)))
                  .toList();
          assertSameRows(sink.readTotals(batch, partition, filter), matches);
          // Only this call uses the cached state.
          assertSameRows(
              sink.readTotalsPage(batch, partition, filter, KeyMinimum.NONE, 0)
                  .map(StateSink.TotalsPage::rows),
              matches);
        }
      }
    }

    /** Compacts between the pages, which changes the ranges. */
    private Optional<List<PackedRows>> scanPages(int partition, KeyFilter filter)
        throws IOException {
      List<PackedRows> chunks = new ArrayList<>();
      for (long position = StateSink.FIRST_SLOT_POSITION; position != 0; ) {
        StateSink.TotalsPage page =
            sink.readTotalsPage(batch, partition, filter, KeyMinimum.NONE, position).orElseThrow();
        chunks.addAll(page.rows());
        position = page.nextKeyPosition();
        if (position != 0) {
          sink.compactStorage(new Retention(batch, batch, batch, Long.MAX_VALUE / 4));
        }
      }
      return Optional.of(chunks);
    }

    void checkChangedRows(long changedBatch) throws IOException {
      assertSameRows(
          sink.readOutput(changedBatch, spec.listPartitions(), Sink.Output.ROWS),
          changedRowsByBatch.get(changedBatch));
    }

    void restoreStates() throws IOException {
      for (int partition : spec.listPartitions()) {
        Optional<StateSink.PublishedState> stored =
            sink.readState(batch, getPlanHash(batch), partition);
        assertThat(stored.isPresent()).isEqualTo(batch > version1BatchCount);
        if (stored.isPresent()) {
          StateSink.PublishedState page = stored.get();
          List<ByteSlice> chunks = new ArrayList<>(page.chunks());
          while (page.nextPosition().isPresent()) {
            page =
                sink.readState(batch, getPlanHash(batch), partition, page.nextPosition().get())
                    .orElseThrow();
            chunks.addAll(page.chunks());
          }
          PartitionState restored =
              scenario.job.adoptReplica(
                  new PartitionHead(partition, batch, stored.get().outputHash()),
                  StateReplica.applyChunks(chunks));
          assertThat(encodeImage(restored)).isEqualTo(encodeImage(lineageStates.get(partition)));
          restoredStates.set(partition, restored);
          updateWarmState(partition, chunks);
        }
      }
    }

    /** Brings a replica that lags by some batches up to date, as a worker does beside a standby. */
    private void updateWarmState(int partition, List<ByteSlice> image) throws IOException {
      if (random.nextInt(3) > 0) {
        return;
      }
      long baseBatch = warmBatches.getOrDefault(partition, -1L);
      StateReplica replica = warmStates.computeIfAbsent(partition, absent -> new StateReplica());
      sink.readChanges(baseBatch, getPlanHash(baseBatch), batch, getPlanHash(batch), partition)
          .map(StateSink.PublishedState::chunks)
          .orElse(image)
          .forEach(chunk -> replica.applyChanges(chunk, null));
      warmBatches.put(partition, batch);
      assertThat(replica.getContent().listImageSteps())
          .isEqualTo(StateReplica.applyChunks(image).getContent().listImageSteps());
    }

    private BatchHeader.Builder createHeader() {
      scenario.planMillis += 500L * random.nextInt(4);
      BatchHeader.Builder header =
          BatchHeader.newBuilder()
              .setBatch(++batch)
              .setPlanVersion(batch > lastVersion2Batch ? 3 : batch > version1BatchCount ? 2 : 0)
              .setCutTimeMillis(scenario.planMillis)
              .setWatermarkMillis(scenario.planMillis - 500);
      if (scenario.joins && random.nextInt(4) == 0) {
        scenario.loadTable(header);
        if (random.nextBoolean()) {
          header.removeCommands(1); // The load stays staged.
        }
      }
      return header;
    }

    private PartitionOutput completeOutput(ReduceResult result, List<TestRange> ranges) {
      Map<Integer, ByteSlice> records = new TreeMap<>();
      result
          .getRejectedRecordIndexes()
          .forEach(
              (rangeIndex, recordIndexes) ->
                  records.put(
                      rangeIndex,
                      scenario.job.extractRecords(
                          result.getRankSchema(), ranges.get(rangeIndex).blocks(), recordIndexes)));
      return result.completeOutput(records);
    }

    private static StateCommit createCommit(PartitionOutput output) {
      PartitionHead head =
          new PartitionHead(output.getPartition(), output.getBatch(), output.getOutputHash());
      return new StateCommit(
          new Commit(
              new CommitSummary(head, ByteSlice.EMPTY),
              EncodedRowsCodec.toPacked(output.getRows()),
              EncodedRowsCodec.toPacked(output.getFinalRows()),
              PackedRows.EMPTY),
          ByteStrings.toSlice(output.getStateChanges()),
          output.getOmittedRowCount() > 0);
    }

    private FileSink openSink() throws IOException {
      return FileSink.openSink(
          spec,
          new StoreContext(disk, metrics, 16_384, random.nextLong()),
          new FileSink.Options(200, 1, FileSink.DEFAULT_PREFIX, maxMergeBytes));
    }

    private void assertSameRows(Optional<List<PackedRows>> chunks, List<List<Object>> expected) {
      List<List<Object>> rows =
          chunks.orElseThrow().stream().flatMap(chunk -> decodeRows(chunk).stream()).toList();
      assertThat(Rows.findDifference(rows, expected)).isEmpty();
    }

    private List<List<Object>> decodeRows(PackedRows packed) {
      Columns rows = new Columns(scenario.schemas.outputSchema(), 0);
      packed.decodeInto(rows);
      return TestRows.listRows(rows);
    }

    private static List<ByteString> encodeImage(PartitionState state) {
      return state.writeCheckpoint().stream().map(ByteStrings::wrapSlice).toList();
    }
  }
}
