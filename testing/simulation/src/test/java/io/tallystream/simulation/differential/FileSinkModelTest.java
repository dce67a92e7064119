package io.tallystream.simulation.differential;

import static org.junit.jupiter.api.Assertions.*;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tallystream.api.data.*;
import io.tallystream.api.sink.*;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.log.*;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.junit.jupiter.api.Test;

/** Compares the file sink with collections, under I/O failures, power loss and threads. */
class FileSinkModelTest {
  static final Schema OUTPUT =
      Schema.of(Field.ofInteger("key"), Field.ofString("name"), Field.ofInteger("value"));
  static final int PARTITION_COUNT = 3;

  /** A sink and, per batch and partition, the commit that a deterministic job would send. */
  static final class SinkScenario {
    final Random random;
    final PageCacheDisk disk;
    final SinkSpec spec;
    final List<List<Commit>> commits = new ArrayList<>();
    final List<List<Set<List<Object>>>> totals = new ArrayList<>();
    final AtomicLong publishedBatch = new AtomicLong();
    final AtomicLong floorBatch = new AtomicLong();
    final long[] confirmedBatches = new long[PARTITION_COUNT];

    SinkScenario(int seed, int batchCount) {
      random = new Random(seed);
      disk = new PageCacheDisk(seed);
      int keyFieldCount = 1 + seed % 2;
      spec =
          new SinkSpec(
              "cluster", 0, 1, PARTITION_COUNT, new JobSchemas(OUTPUT, OUTPUT, keyFieldCount, 1));
      int keyCount = seed % 50 >= 48 ? 6_000 : 40;
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        Map<List<Object>, List<Object>> current = new HashMap<>();
        commits.add(new ArrayList<>());
        totals.add(new ArrayList<>(List.of(Set.of())));
        for (int batch = 1; batch <= batchCount; batch++) {
          Map<List<Object>, List<Object>> changed = new LinkedHashMap<>();
          for (int count = random.nextInt(4) == 0 ? 0 : random.nextInt(keyCount / 3);
              count > 0;
              count--) {
            List<Object> row =
                List.of(
                    (long) random.nextInt(keyCount),
                    "n".repeat(random.nextInt(3)),
                    TestRows.drawExtremeValue(random));
            changed.put(row.subList(0, keyFieldCount), row);
          }
          current.putAll(changed);
          totals.get(partition).add(new HashSet<>(current.values()));
          List<List<Object>> rows = List.copyOf(changed.values());
          int splitIndex = random.nextInt(rows.size() + 1);
          commits
              .get(partition)
              .add(
                  new Commit(
                      new CommitSummary(
                          new PartitionHead(partition, batch, batch), ByteSlice.EMPTY),
                      packRows(rows.subList(0, splitIndex)),
                      packRows(rows.subList(splitIndex, rows.size())),
                      PackedRows.EMPTY));
        }
      }
    }

    Sink openSink() throws IOException {
      return FileSink.openSink(
          spec,
          new StoreContext(disk, new Metrics(), 1_024, random.nextLong()),
          new FileSink.Options(100, 1));
    }

    /** Commits, sometimes discards or reseeds, and publishes one batch. */
    void publishNextBatch(Sink sink, boolean discards) throws IOException {
      if (discards && random.nextInt(15) == 0) {
        Arrays.fill(confirmedBatches, 0);
        sink.discardCommits(
            sink.loadState().token(), publishedBatch.get() > 0 && random.nextBoolean());
      }
      SinkState state = sink.loadState();
      long batch = state.reseeding() ? publishedBatch.get() : state.publishedBatch() + 1;
      long[] lastBatches = new long[PARTITION_COUNT];
      Arrays.fill(lastBatches, -1);
      state.heads().forEach(head -> lastBatches[head.partition()] = head.batch());
      state
          .unpublishedCommits()
          .forEach(commit -> lastBatches[commit.head().partition()] = commit.head().batch());
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        if (lastBatches[partition] < 0) {
          lastBatches[partition] = Math.max(0, batch - random.nextInt(3));
          floorBatch.set(batch);
          sink.seedPartition(
              state.token(),
              new PartitionHead(partition, lastBatches[partition], 0),
              List.of(packRows(totals.get(partition).get((int) lastBatches[partition]))));
        }
        assertTrue(
            lastBatches[partition] >= confirmedBatches[partition], "a confirmed commit is missing");
        int endBatch = (int) batch + random.nextInt(3);
        if (lastBatches[partition] < endBatch) {
          sink.commitPartitions(
              state.token(),
              commits.get(partition).subList((int) lastBatches[partition], endBatch));
          confirmedBatches[partition] = endBatch;
        }
      }
      sink.publishBatch(
          state.token(),
          batch,
          batch,
          new SinkManifest(
              RecordLogModelTest.createPayload(batch, 8), 0, PackedRows.EMPTY, 0, 0, 0, 0));
      publishedBatch.set(batch);
    }

    void compactSink(Sink sink) throws IOException {
      long floor = floorBatch.accumulateAndGet(publishedBatch.get() - 2, Math::max);
      sink.compactStorage(new Retention(floor, floor, floor, 3_000));
    }

    void checkRead(Sink sink, Random readRandom) throws IOException {
      int batch = (int) Math.max(0, publishedBatch.get() - readRandom.nextInt(5));
      int partition = readRandom.nextInt(PARTITION_COUNT);
      List<Object> probe =
          List.of((long) readRandom.nextInt(40), "n".repeat(readRandom.nextInt(3)), 0L);
      List<Integer> fields =
          List.of(List.<Integer>of(), List.of(0), List.of(1), List.of(0, 1))
              .get(readRandom.nextInt(2 * spec.schemas().keyFieldCount()));
      Optional<List<PackedRows>> chunks =
          sink.readTotals(
              batch,
              partition,
              new KeyFilter(fields, TestRows.createColumns(OUTPUT, List.of(probe))));
      assertTrue(chunks.isPresent() || batch < floorBatch.get(), "a retained batch is unreadable");
      if (chunks.isPresent()) {
        List<List<Object>> expected =
            totals.get(partition).get(batch).stream()
                .filter(
                    row ->
                        fields.stream().allMatch(field -> row.get(field).equals(probe.get(field))))
                .toList();
        List<List<Object>> rows = unpackRows(chunks.get());
        assertTrue(
            rows.size() == expected.size() && new HashSet<>(rows).containsAll(expected),
            "totals differ at batch=" + batch);
      }
      Optional<List<PackedRows>> changes =
          sink.readOutput(batch, List.of(partition), Sink.Output.ROWS);
      assertTrue(
          changes.isPresent() || batch <= floorBatch.get(),
          "the change feed lacks a retained batch");
      if (changes.isPresent()) {
        assertEquals(
            unpackRows(List.of(commits.get(partition).get(batch - 1).rows())),
            unpackRows(changes.get()));
      }
    }
  }

  static PackedRows packRows(Collection<List<Object>> rows) {
    return rows.isEmpty()
        ? PackedRows.EMPTY
        : PackedRows.encodeRows(TestRows.createColumns(OUTPUT, rows));
  }

  static List<List<Object>> unpackRows(List<PackedRows> chunks) {
    Columns columns = new Columns(OUTPUT, 0);
    chunks.forEach(chunk -> chunk.appendTo(columns));
    return TestRows.listRows(columns);
  }

  @Test
  void keepsConfirmedWrites() {
    for (int index = 0; index < 150; index++) {
      int seed = index;
      assertDoesNotThrow(() -> runSink(new SinkScenario(seed, 85)), "seed=" + seed);
    }
  }

  static void runSink(SinkScenario scenario) {
    scenario.disk.failureProbability = 0.003;
    while (scenario.publishedBatch.get() < 80) {
      try (Sink sink = scenario.openSink()) {
        SinkState state = sink.loadState();
        assertTrue(
            state.reseeding() || state.publishedBatch() >= scenario.publishedBatch.get(),
            "publishedBatch="
                + state.publishedBatch()
                + ", expected at least "
                + scenario.publishedBatch);
        scenario.publishedBatch.accumulateAndGet(state.publishedBatch(), Math::max);
        while (scenario.publishedBatch.get() < 80) {
          scenario.publishNextBatch(sink, true);
          for (int step = 0; step < 4; step++) {
            scenario.compactSink(sink);
            scenario.checkRead(sink, scenario.random);
          }
        }
      } catch (IOException failure) {
        assertEquals("injected", failure.getMessage());
      }
      if (scenario.random.nextBoolean()) {
        scenario.disk.cutPower();
      }
    }
  }

  @Test
  void readsSnapshotsDuringCompaction() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    AtomicLong readCount = new AtomicLong();
    for (int seed = 0; seed < 2; seed++) {
      SinkScenario scenario = new SinkScenario(seed, 1_005);
      AtomicBoolean finished = new AtomicBoolean();
      try (Sink sink = scenario.openSink()) {
        List<Future<?>> tasks = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
          boolean compacts = index == 0;
          Random random = new Random(index);
          tasks.add(
              threads.submit(
                  () -> {
                    do {
                      if (compacts) {
                        scenario.compactSink(sink);
                      } else {
                        scenario.checkRead(sink, random);
                        readCount.incrementAndGet();
                      }
                    } while (!finished.get());
                    return null;
                  }));
        }
        try {
          while (scenario.publishedBatch.get() < 1_000) {
            scenario.publishNextBatch(sink, false);
          }
        } finally {
          finished.set(true);
        }
        for (Future<?> task : tasks) {
          task.get();
        }
      }
    }
    threads.shutdown();
    assertTrue(readCount.get() > 0);
  }

  @Test
  void failedOpensLeaveNoFiles() throws IOException {
    SinkScenario scenario = new SinkScenario(1, 5);
    try (Sink sink = scenario.openSink()) {
      scenario.publishNextBatch(sink, false);
    }
    // Space for the 28-byte end marker, but not for an image of the index.
    scenario.disk.capacityBytes = scenario.disk.getUsedBytes() + 100;
    int fileCount = scenario.disk.listFiles().size();
    for (int attempt = 0; attempt < 120; attempt++) {
      assertThrows(IOException.class, scenario::openSink);
    }
    assertTrue(scenario.disk.listFiles().size() <= fileCount + 3);
  }

  @Test
  void keepsBatchesPublishedWhileIndexImageIsWritten() throws IOException {
    SinkScenario scenario = new SinkScenario(1, 1_005);
    try (Sink sink = scenario.openSink()) {
      AtomicBoolean interleaved = new AtomicBoolean();
      // Only the image of the index holds the cluster's id.
      scenario.disk.writeListener =
          (fileName, bytes) -> {
            if (fileName.startsWith("sink-snapshots")
                && new String(bytes.toByteArray(), StandardCharsets.ISO_8859_1).contains("cluster")
                && !interleaved.getAndSet(true)) {
              scenario.publishNextBatch(sink, false);
            }
          };
      while (!interleaved.get()) {
        scenario.publishNextBatch(sink, false);
        scenario.compactSink(sink);
      }
    }
    try (Sink sink = scenario.openSink()) {
      assertEquals(scenario.publishedBatch.get(), sink.loadState().publishedBatch());
    }
  }
}
