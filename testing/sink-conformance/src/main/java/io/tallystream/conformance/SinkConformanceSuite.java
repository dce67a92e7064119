package io.tallystream.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.StaleTokenException;
import io.tallystream.api.sink.WriteToken;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The tests that every {@link Sink} must pass. Extend this class in your tests and implement {@link
 * #createStorage}. Configure the sink to compact as eagerly as it can, so that the tests reach that
 * code.
 */
@Timeout(300)
public abstract class SinkConformanceSuite {
  /** Shard 1 of 2, which has the partitions 1, 3 and 5. */
  private static final SinkSpec SIMPLE_SPEC =
      new SinkSpec("conformance", 1, 2, 6, TestRows.SIMPLE_SCHEMAS);

  private static final SinkSpec WIDE_SPEC =
      new SinkSpec("conformance", 0, 1, 3, TestRows.WIDE_SCHEMAS);

  /** Creates empty storage. Every sink that the result opens must use that same storage. */
  protected abstract Sink.Factory createStorage() throws IOException;

  /**
   * Override this with false if two sinks can never have the storage open at once, for example
   * because of a file lock.
   */
  protected boolean isStorageShared() {
    return true;
  }

  @Test
  public void startsEmptyAtBatchZero() throws IOException {
    try (SinkDriver driver = openDriver(SIMPLE_SPEC)) {
      driver.checkState();
      assertThat(driver.getSink().readBatch(1)).isEmpty();
    }
  }

  @Test
  public void hidesCommitsUntilPublished() throws IOException {
    try (SinkDriver driver = openDriver(SIMPLE_SPEC)) {
      driver.publishBatches(1);
      driver.commitThrough(3, SIMPLE_SPEC.listPartitions());
      driver.checkState();
      assertThat(driver.readTotals(2, 1)).isEmpty();
      assertThat(driver.getSink().readBatch(2)).isEmpty();
      assertThat(driver.getSink().readOutput(2, List.of(1), Sink.Output.ROWS)).isEmpty();
      driver.publishBatch(2);
      driver.checkState();
    }
  }

  @Test
  public void keepsEveryWriteAcrossReopening() throws IOException {
    try (SinkDriver driver = openDriver(WIDE_SPEC)) {
      driver.raiseEpoch();
      driver.discardCommits(false);
      driver.publishBatches(3);
      driver.commitThrough(5, List.of(1));
      driver.reopenSink();
      driver.checkState();
      for (long batch = 1; batch <= 3; batch++) {
        driver.checkTotals(batch);
        driver.checkHistory(batch);
      }
    }
  }

  @Test
  public void neverLowersTheEpoch() throws IOException {
    try (SinkDriver driver = openDriver(SIMPLE_SPEC)) {
      driver.raiseEpoch();
      driver.raiseEpoch();
      driver.getSink().raiseEpoch(2);
      assertStale(() -> driver.getSink().raiseEpoch(1));
      driver.checkState();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  public void refusesEveryWriteWithAnotherToken(boolean reseeding) throws IOException {
    try (SinkDriver driver = openDriver(SIMPLE_SPEC)) {
      driver.raiseEpoch();
      driver.discardCommits(reseeding);
      if (reseeding) {
        driver.seedPartition(1, 0);
      } else {
        driver.commitThrough(1, SIMPLE_SPEC.listPartitions());
      }
      for (WriteToken token :
          List.of(
              new WriteToken(0, 1),
              new WriteToken(2, 1),
              new WriteToken(1, 0),
              new WriteToken(1, 2))) {
        assertWritesAreStale(driver, driver.getSink(), token, reseeding);
      }
      driver.checkState();
    }
  }

  @Test
  public void fencesAnotherProcessOnTheSameStorage() throws IOException {
    assumeTrue(isStorageShared());
    Sink.Factory storage = createStorage();
    try (SinkDriver driver = new SinkDriver(storage, SIMPLE_SPEC, 1);
        Sink staleSink = storage.openSink(SIMPLE_SPEC)) {
      driver.commitThrough(1, SIMPLE_SPEC.listPartitions());
      WriteToken staleToken = staleSink.loadState().token();
      driver.raiseEpoch();
      assertWritesAreStale(driver, staleSink, staleToken, false);
      driver.checkState();
    }
  }

  /** Fails for a sink that checks the token before the write's transaction instead of inside it. */
  @Test
  public void acceptsNoStaleCommitAfterTheEpochIsRaised() throws Exception {
    assumeTrue(isStorageShared());
    Sink.Factory storage = createStorage();
    try (SinkDriver stale = new SinkDriver(storage, SIMPLE_SPEC, 1);
        Sink current = storage.openSink(SIMPLE_SPEC)) {
      for (long epoch = 1; epoch <= 20; epoch++) {
        WriteToken staleToken = current.loadState().token();
        Semaphore committed = new Semaphore(0);
        FutureTask<Void> writer =
            startThread(
                () -> {
                  for (long batch = 1; ; batch++) {
                    stale
                        .getSink()
                        .commitPartitions(staleToken, List.of(stale.createCommit(1, batch)));
                    committed.release();
                  }
                });
        assertThat(committed.tryAcquire(2, 60, TimeUnit.SECONDS)).isTrue();
        current.raiseEpoch(epoch);
        int countAfterFence = current.loadState().unpublishedCommits().size();
        assertThatThrownBy(writer::get).hasCauseInstanceOf(StaleTokenException.class);
        assertThat(current.loadState().unpublishedCommits()).hasSize(countAfterFence);
        current.discardCommits(new WriteToken(epoch, staleToken.generation()), false);
      }
    }
  }

  @Test
  public void replacesDiscardedCommits() throws IOException {
    try (SinkDriver driver = openDriver(SIMPLE_SPEC)) {
      driver.publishBatches(2);
      driver.commitThrough(4, SIMPLE_SPEC.listPartitions());
      driver.discardCommits(false);
      driver.checkState();
      driver.publishBatches(2);
      driver.checkState();
      for (long batch = 1; batch <= 4; batch++) {
        driver.checkHistory(batch);
      }
    }
  }

  @Test
  public void filtersByAnyKeyFields() throws IOException {
    Schema schema = WIDE_SPEC.schemas().outputSchema();
    try (SinkDriver driver = openDriver(WIDE_SPEC)) {
      driver.publishBatches(4);
      driver.compactStorage(new Retention(2, 2, 0, 0));
      List<List<Object>> totals = driver.getExpectedTotals(4, 0);
      for (List<Integer> fields :
          List.of(List.of(0), List.of(1), List.of(0, 1), List.of(0, 2), List.of(0, 1, 2))) {
        // The last probe is from another partition.
        for (List<Object> probe :
            List.of(
                totals.get(0),
                totals.get(totals.size() - 1),
                driver.getExpectedTotals(4, 1).get(0))) {
          KeyFilter filter = new KeyFilter(fields, TestRows.toColumns(schema, List.of(probe)));
          assertThat(
                  TestRows.unpackRows(
                      schema, driver.getSink().readTotals(4, 0, filter).orElseThrow()))
              .containsExactlyInAnyOrderElementsOf(
                  totals.stream()
                      .filter(
                          row ->
                              fields.stream()
                                  .allMatch(field -> row.get(field).equals(probe.get(field))))
                      .toList());
        }
      }
    }
  }

  @Test
  public void returnsLargePartitionsInBoundedChunks() throws IOException {
    Schema schema = SIMPLE_SPEC.schemas().outputSchema();
    SinkSpec spec = new SinkSpec("conformance", 0, 1, 1, SIMPLE_SPEC.schemas());
    Random random = new Random(1);
    List<List<Object>> rows =
        Stream.generate(() -> List.<Object>of(random.nextLong(), random.nextLong()))
            .limit(300_000)
            .toList();
    try (SinkDriver driver = openDriver(spec)) {
      driver.writeCommits(
          List.of(
              new Commit(
                  driver.createCommit(0, 1).summary(),
                  TestRows.packRows(schema, rows),
                  PackedRows.EMPTY,
                  PackedRows.EMPTY)));
      driver.publishBatch(1);
      List<PackedRows> chunks =
          driver
              .getSink()
              .readTotals(1, 0, new KeyFilter(List.of(), new Columns(schema, 0)))
              .orElseThrow();
      assertThat(chunks).allMatch(chunk -> chunk.bytes().length() <= 2 << 20);
      List<List<Object>> actual = TestRows.unpackRows(schema, chunks);
      assertThat(actual.size()).isEqualTo(rows.size());
      assertThat(Set.copyOf(actual).containsAll(rows)).as("all rows are returned").isTrue();
    }
  }

  @Test
  public void keepsPinnedVersionsAndHistoryWithoutAuditReplica() throws IOException {
    try (SinkDriver driver = openDriver(WIDE_SPEC)) {
      driver.publishBatches(12);
      driver.compactStorage(new Retention(10, 6, 3, 1 << 30));
      driver.checkTotals(6);
      driver.checkHistory(1);
      driver.compactStorage(new Retention(10, 10, 3, 0));
      driver.reopenSink();
      for (long batch = 4; batch <= 12; batch++) {
        driver.checkHistory(batch);
        if (batch >= 10 || driver.readTotals(batch, 0).isPresent()) {
          assertThat(driver.readTotals(batch, 0).orElse(null))
              .containsExactlyInAnyOrderElementsOf(driver.getExpectedTotals(batch, 0));
        }
      }
    }
  }

  @Test
  public void deletesHistoryAboveItsSizeButKeepsTheTotals() throws IOException {
    try (SinkDriver driver = openDriver(SIMPLE_SPEC)) {
      driver.publishBatches(8);
      driver.compactStorage(new Retention(8, 8, 8, 0));
      assertThat(driver.getSink().readBatch(1)).isEmpty();
      assertThat(driver.getSink().readOutput(1, List.of(1), Sink.Output.REJECTS)).isEmpty();
      driver.reopenSink();
      driver.checkState();
    }
  }

  @Test
  public void resumesAnInterruptedReseed() throws IOException {
    try (SinkDriver driver = openDriver(WIDE_SPEC)) {
      driver.publishBatches(3);
      driver.discardCommits(true);
      driver.seedPartition(0, 9);
      driver.discardCommits(false);
      driver.checkState();
      driver.seedPartition(0, 7);
      driver.seedPartition(1, 0);
      driver.commitThrough(9, List.of(0, 1));
      driver.compactStorage(new Retention(3, 3, 9, 0));
      driver.reopenSink();
      driver.checkState();
      assertThat(driver.readTotals(3, 0)).isEmpty();
      driver.seedPartition(2, 8);
      driver.restoreFinalRows();
      driver.restoreFinalRows();
      driver.publishBatch(8);
      driver.compactStorage(new Retention(8, 8, 8, 0));
      driver.reopenSink();
      driver.checkState();
      assertThat(driver.getSink().readBatch(3)).isEmpty();
      assertThat(driver.getSink().readBatch(8)).isEmpty();
      driver.publishBatch(9);
      driver.checkState();
      driver.checkHistory(9);
    }
  }

  @Test
  public void refusesStorageOfAnotherLedger() throws IOException {
    Sink.Factory storage = createStorage();
    try (SinkDriver driver = new SinkDriver(storage, SIMPLE_SPEC, 1)) {
      driver.publishBatches(1);
    }
    for (SinkSpec other :
        List.of(
            new SinkSpec("other", 1, 2, 6, TestRows.SIMPLE_SCHEMAS),
            new SinkSpec("conformance", 1, 3, 6, TestRows.SIMPLE_SCHEMAS),
            new SinkSpec("conformance", 1, 2, 8, TestRows.SIMPLE_SCHEMAS),
            new SinkSpec("conformance", 1, 2, 6, TestRows.WIDE_SCHEMAS))) {
      assertThatThrownBy(() -> storage.openSink(other)).isInstanceOf(IllegalStateException.class);
    }
    try (Sink sink = storage.openSink(SIMPLE_SPEC)) {
      assertThat(sink.loadState().publishedBatch()).isEqualTo(1);
    }
  }

  @Test
  public void readsOneVersionDuringWritesAndCompaction() throws Exception {
    int batchCount = 60;
    try (SinkDriver driver = openDriver(SIMPLE_SPEC)) {
      driver.commitThrough(batchCount, List.of(1));
      List<List<List<Object>>> expectedByBatch =
          LongStream.rangeClosed(0, batchCount)
              .mapToObj(batch -> driver.getExpectedTotals(batch, 1))
              .toList();
      AtomicInteger visibleBatch = new AtomicInteger();
      AtomicBoolean running = new AtomicBoolean(true);
      FutureTask<Void> compactor =
          startThread(
              () -> {
                while (running.get()) {
                  int batch = visibleBatch.get();
                  driver.compactStorage(new Retention(batch, batch, batch, 0));
                  Thread.sleep(1);
                }
                return null;
              });
      FutureTask<Void> reader =
          startThread(
              () -> {
                while (running.get()) {
                  int batch = visibleBatch.get();
                  Optional<List<List<Object>>> totals = driver.readTotals(batch, 1);
                  // The version may be gone only if the floor has passed it.
                  if (totals.isPresent() || visibleBatch.get() == batch) {
                    assertThat(totals.orElse(null))
                        .containsExactlyInAnyOrderElementsOf(expectedByBatch.get(batch));
                  }
                }
                return null;
              });
      try {
        while (visibleBatch.get() < batchCount) {
          driver.publishBatches(1);
          visibleBatch.incrementAndGet();
        }
      } finally {
        running.set(false);
      }
      compactor.get();
      reader.get();
      driver.checkState();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  public void matchesTheModelUnderRandomCalls(long seed) throws IOException {
    SinkSpec spec = seed % 2 == 0 ? SIMPLE_SPEC : WIDE_SPEC;
    List<Integer> partitions = spec.listPartitions();
    Random random = new Random(seed);
    try (SinkDriver driver = new SinkDriver(createStorage(), spec, seed)) {
      for (int step = 0; step < 60; step++) {
        long batch = driver.getPublishedBatch();
        switch (random.nextInt(12)) {
          case 0 -> driver.raiseEpoch();
          case 1 -> driver.discardCommits(false);
          case 2 -> driver.reopenSink();
          case 3, 4 ->
              driver.commitThrough(
                  batch + 1 + random.nextInt(3),
                  List.of(partitions.get(random.nextInt(partitions.size()))));
          case 5, 6 ->
              driver.compactStorage(new Retention(batch, batch, batch, random.nextInt(20_000)));
          case 7 -> {
            driver.discardCommits(true);
            for (int partition : partitions) {
              driver.seedPartition(partition, Math.max(0, batch - random.nextInt(3)));
            }
            driver.restoreFinalRows();
            driver.publishBatch(batch + 1);
          }
          default -> {
            driver.publishBatch(batch + 1);
            driver.checkHistory(batch + 1);
          }
        }
        driver.checkState();
      }
    }
  }

  private SinkDriver openDriver(SinkSpec spec) throws IOException {
    return new SinkDriver(createStorage(), spec, 1);
  }

  private static void assertWritesAreStale(
      SinkDriver driver, Sink sink, WriteToken token, boolean reseeding) {
    Commit commit = driver.createCommit(1, reseeding ? 1 : 2);
    assertStale(() -> sink.commitPartitions(token, List.of(commit)));
    assertStale(() -> sink.discardCommits(token, false));
    assertStale(() -> sink.discardCommits(token, true));
    if (reseeding) {
      assertStale(() -> sink.seedPartition(token, new PartitionHead(3, 0, 0), List.of()));
      assertStale(
          () -> sink.restoreFinalRows(token, new TreeMap<>(Map.of(1, List.of(commit.rows())))));
    } else {
      assertStale(() -> sink.publishBatch(token, 1, 0, SinkDriver.createManifest(1)));
    }
  }

  private static void assertStale(ThrowingCallable write) {
    assertThatThrownBy(write).isInstanceOf(StaleTokenException.class);
  }

  private static FutureTask<Void> startThread(Callable<Void> work) {
    FutureTask<Void> task = new FutureTask<>(work);
    Thread thread = new Thread(task, "sink-conformance");
    thread.setDaemon(true);
    thread.start();
    return task;
  }
}
