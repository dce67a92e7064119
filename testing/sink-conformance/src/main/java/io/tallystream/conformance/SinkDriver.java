package io.tallystream.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.SinkState;
import io.tallystream.api.sink.WriteToken;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Makes valid calls to a sink, as a shard would, and keeps a model of what the sink must then hold.
 * The rows are random, and follow from the seed.
 */
public final class SinkDriver implements Closeable {
  private final Sink.Factory factory;
  private final SinkSpec spec;
  private final Schema schema;
  private final Random random;

  /** By partition and batch. A seed is a commit too. */
  private final Map<Integer, NavigableMap<Long, Commit>> commits = new TreeMap<>();

  private Sink sink;
  private WriteToken token = new WriteToken(0, 0);
  private long publishedBatch;
  private boolean reseeding;

  public SinkDriver(Sink.Factory factory, SinkSpec spec, long seed) throws IOException {
    this.factory = factory;
    this.spec = spec;
    schema = spec.schemas().outputSchema();
    random = new Random(seed);
    spec.listPartitions().forEach(partition -> commits.put(partition, new TreeMap<>()));
    sink = factory.openSink(spec);
  }

  /**
   * Returns the manifest that {@link #publishBatch} passes: one run of 10 records, and 3 excluded
   * ones.
   */
  public static SinkManifest createManifest(long batch) {
    List<List<Object>> runs = List.of(List.of(7L, Long.MAX_VALUE, 10 * batch, 10L, 0L));
    return new SinkManifest(
        toBytes("manifest\0" + batch),
        1000 * batch,
        TestRows.packRows(SinkManifest.RUN_SCHEMA, runs),
        10,
        3,
        1,
        2);
  }

  public Sink getSink() {
    return sink;
  }

  public SinkSpec getSpec() {
    return spec;
  }

  public WriteToken getToken() {
    return token;
  }

  public long getPublishedBatch() {
    return publishedBatch;
  }

  public void reopenSink() throws IOException {
    sink.close();
    sink = factory.openSink(spec);
  }

  public void raiseEpoch() throws IOException {
    sink.raiseEpoch(token.epoch() + 1);
    token = new WriteToken(token.epoch() + 1, token.generation());
  }

  /** Confirms a {@link QueryableSink}, as a shard does once it has caught up. */
  public void confirmSink() throws IOException {
    ((QueryableSink) sink).setConfirmed(token, true);
  }

  /** Returns a commit with random rows, final rows and rejects, without writing it. */
  public Commit createCommit(int partition, long batch) {
    Schema rejectSchema = spec.schemas().getRejectSchema();
    List<List<Object>> rejects =
        Stream.generate(() -> TestRows.createRandomRow(rejectSchema, random))
            .limit(random.nextInt(3))
            .toList();
    return new Commit(
        new CommitSummary(
            new PartitionHead(partition, batch, random.nextLong()),
            toBytes("details\0" + random.nextLong())),
        createRows(partition, random.nextInt(4) * 20),
        createRows(partition, random.nextInt(2) * 10),
        TestRows.packRows(rejectSchema, rejects));
  }

  public void writeCommits(List<Commit> newCommits) throws IOException {
    sink.commitPartitions(token, newCommits);
    for (Commit commit : newCommits) {
      getCommits(commit.summary().head().partition()).put(commit.summary().head().batch(), commit);
    }
  }

  /** Commits, in one call, every batch up to {@code batch} that one of {@code partitions} lacks. */
  public void commitThrough(long batch, List<Integer> partitions) throws IOException {
    List<Commit> missing = new ArrayList<>();
    for (int partition : partitions) {
      NavigableMap<Long, Commit> existing = getCommits(partition);
      for (long next = existing.isEmpty() ? 1 : existing.lastKey() + 1; next <= batch; next++) {
        missing.add(createCommit(partition, next));
      }
    }
    if (!missing.isEmpty()) {
      writeCommits(missing);
    }
  }

  /** Commits what is missing of {@code batch}, and publishes it. */
  public void publishBatch(long batch) throws IOException {
    commitThrough(batch, spec.listPartitions());
    sink.publishBatch(token, batch, -batch, createManifest(batch));
    publishedBatch = batch;
    reseeding = false;
  }

  public void publishBatches(int batchCount) throws IOException {
    for (int index = 0; index < batchCount; index++) {
      publishBatch(publishedBatch + 1);
    }
  }

  public void discardCommits(boolean reseed) throws IOException {
    sink.discardCommits(token, reseed);
    token = new WriteToken(token.epoch(), token.generation() + 1);
    reseeding |= reseed;
    publishedBatch = reseeding ? 0 : publishedBatch;
    commits
        .values()
        .forEach(
            byBatch -> byBatch.tailMap(reseeding ? Long.MIN_VALUE : publishedBatch + 1).clear());
  }

  /** Seeds a partition with random rows in two chunks. */
  public void seedPartition(int partition, long batch) throws IOException {
    Commit seed = createCommit(partition, batch);
    List<List<Object>> rows = TestRows.unpackRows(schema, List.of(seed.rows()));
    List<PackedRows> chunks =
        List.of(
            TestRows.packRows(schema, rows.subList(0, rows.size() / 2)),
            TestRows.packRows(schema, rows.subList(rows.size() / 2, rows.size())));
    sink.seedPartition(token, seed.summary().head(), chunks);
    getCommits(partition)
        .put(batch, new Commit(seed.summary(), seed.rows(), PackedRows.EMPTY, PackedRows.EMPTY));
  }

  /** Restores random final rows to every partition, twice, as after a lost reply. */
  public void restoreFinalRows() throws IOException {
    SortedMap<Integer, List<PackedRows>> rowsByPartition = new TreeMap<>();
    for (int partition : spec.listPartitions()) {
      List<PackedRows> newestFirst = List.of(createRows(partition, 40), createRows(partition, 40));
      rowsByPartition.put(partition, newestFirst);
      // In the model, they are a commit before all others, whose final rows are the newer ones.
      NavigableMap<Long, Commit> existing = getCommits(partition);
      CommitSummary summary = existing.firstEntry().getValue().summary();
      existing.put(
          Math.min(0, existing.firstKey()) - 1,
          new Commit(summary, newestFirst.get(1), newestFirst.get(0), PackedRows.EMPTY));
    }
    sink.restoreFinalRows(token, rowsByPartition);
    sink.restoreFinalRows(token, rowsByPartition);
  }

  /** Calls {@link Sink#compactStorage} until no more work is due. */
  public void compactStorage(Retention retention) throws IOException {
    for (int stepCount = 0; sink.compactStorage(retention); stepCount++) {
      assertThat(stepCount).as("compaction steps").isLessThan(10_000);
    }
  }

  public Commit getCommit(int partition, long batch) {
    return Objects.requireNonNull(getCommits(partition).get(batch));
  }

  /** Returns the model's totals of a partition as of {@code batch}. */
  public List<List<Object>> getExpectedTotals(long batch, int partition) {
    List<PackedRows> oldestFirst = new ArrayList<>();
    getCommits(partition)
        .headMap(batch, true)
        .values()
        .forEach(commit -> oldestFirst.addAll(List.of(commit.rows(), commit.finalRows())));
    return keepLastRows(TestRows.unpackRows(schema, oldestFirst));
  }

  /** Returns the last of the rows that have the same key. */
  public List<List<Object>> keepLastRows(List<List<Object>> rows) {
    Map<List<Object>, List<Object>> rowsByKey = new LinkedHashMap<>();
    rows.forEach(row -> rowsByKey.put(row.subList(0, spec.schemas().keyFieldCount()), row));
    return List.copyOf(rowsByKey.values());
  }

  public Optional<List<List<Object>>> readTotals(long batch, int partition) throws IOException {
    return sink.readTotals(batch, partition, new KeyFilter(List.of(), new Columns(schema, 0)))
        .map(chunks -> TestRows.unpackRows(schema, chunks));
  }

  public void checkTotals(long batch) throws IOException {
    for (int partition : spec.listPartitions()) {
      assertThat(readTotals(batch, partition).orElse(null))
          .as("totals of partition=%d as of batch=%d", partition, batch)
          .containsExactlyInAnyOrderElementsOf(getExpectedTotals(batch, partition));
    }
  }

  /** Checks a published batch's manifest, summaries and three outputs. */
  public void checkHistory(long batch) throws IOException {
    List<Integer> partitions = new ArrayList<>(spec.listPartitions());
    PublishedBatch published =
        sink.readBatch(batch)
            .orElseThrow(() -> new AssertionError("the history lacks batch=" + batch));
    assertThat(published.manifest().toByteArray())
        .isEqualTo(createManifest(batch).encoded().toByteArray());
    assertThat(describeSummaries(published.commits()))
        .isEqualTo(
            describeSummaries(
                partitions.stream()
                    .map(partition -> getCommit(partition, batch).summary())
                    .toList()));
    Collections.shuffle(partitions, random);
    for (Sink.Output output : Sink.Output.values()) {
      Schema rowSchema = output == Sink.Output.REJECTS ? spec.schemas().getRejectSchema() : schema;
      List<PackedRows> actual = sink.readOutput(batch, partitions, output).orElseThrow();
      assertThat(actual).hasSameSizeAs(partitions);
      for (int index = 0; index < partitions.size(); index++) {
        Commit commit = getCommit(partitions.get(index), batch);
        PackedRows expected =
            switch (output) {
              case ROWS -> commit.rows();
              case FINAL_ROWS -> commit.finalRows();
              case REJECTS -> commit.rejects();
            };
        assertThat(TestRows.unpackRows(rowSchema, List.of(actual.get(index))))
            .as("%s of partition=%d in batch=%d", output, partitions.get(index), batch)
            .containsExactlyInAnyOrderElementsOf(TestRows.unpackRows(rowSchema, List.of(expected)));
      }
    }
  }

  /** Checks {@link Sink#loadState}, and the published totals unless the sink is reseeding. */
  public void checkState() throws IOException {
    SinkState state = sink.loadState();
    assertThat(state.token()).isEqualTo(token);
    assertThat(state.publishedBatch()).isEqualTo(publishedBatch);
    assertThat(state.publishedPlanHash()).isEqualTo(-publishedBatch);
    assertThat(state.reseeding()).isEqualTo(reseeding);
    List<PartitionHead> expectedHeads = new ArrayList<>();
    for (int partition : spec.listPartitions()) {
      NavigableMap<Long, Commit> byBatch = getCommits(partition);
      Map.Entry<Long, Commit> base =
          reseeding ? byBatch.ceilingEntry(0L) : byBatch.floorEntry(publishedBatch);
      if (base != null || !reseeding) {
        expectedHeads.add(
            base == null ? new PartitionHead(partition, 0, 0) : base.getValue().summary().head());
      }
      List<CommitSummary> expected =
          byBatch.tailMap(base == null ? 0 : base.getKey(), false).values().stream()
              .map(Commit::summary)
              .toList();
      List<CommitSummary> actual =
          state.unpublishedCommits().stream()
              .filter(summary -> summary.head().partition() == partition)
              .toList();
      assertThat(describeSummaries(actual))
          .as("unpublished commits")
          .isEqualTo(describeSummaries(expected));
    }
    assertThat(state.heads()).containsExactlyInAnyOrderElementsOf(expectedHeads);
    if (!reseeding) {
      checkTotals(publishedBatch);
    }
  }

  @Override
  public void close() throws IOException {
    sink.close();
  }

  private NavigableMap<Long, Commit> getCommits(int partition) {
    return Objects.requireNonNull(commits.get(partition));
  }

  /**
   * Returns those of {@code candidateCount} random rows per partition that belong to {@code
   * partition}.
   */
  private PackedRows createRows(int partition, int candidateCount) {
    List<List<Object>> rows =
        Stream.generate(() -> TestRows.createRandomRow(schema, random))
            .limit((long) candidateCount * spec.partitionCount())
            .filter(
                row ->
                    spec.schemas()
                            .getPartition(
                                TestRows.toColumns(schema, List.of(row)), 0, spec.partitionCount())
                        == partition)
            .toList();
    return TestRows.packRows(schema, keepLastRows(rows));
  }

  private static List<String> describeSummaries(List<CommitSummary> summaries) {
    return summaries.stream()
        .map(summary -> summary.head() + Arrays.toString(summary.details().toByteArray()))
        .toList();
  }

  private static ByteSlice toBytes(String text) {
    // A slice that does not span its array exposes a sink that ignores the offset.
    byte[] padded = ("<" + text + ">").getBytes(StandardCharsets.UTF_8);
    return new ByteSlice(padded, 1, padded.length - 2);
  }
}
