package io.tallystream.benchmarks.ledger;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.benchmarks.system.Directories;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.DecodedStep;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * Reports the CPU time of the file sink's operations, on partitions that each have the size and
 * traffic of the reference workload's: 90,000 keys, of which 2,000 change per batch.
 *
 * <p>Arguments: partition count, batch count, compaction ratio in percent.
 */
public final class FileSinkBenchmark {
  private static final int KEY_COUNT = 90_000;
  private static final int ROWS_PER_COMMIT = 2000;
  private static final int LOOKUP_COUNT = 2000;
  private static final long FIRST_SUBSCRIBER = Digits.encodeDigits("262010000000000");
  private static final WriteToken TOKEN = new WriteToken(0, 0);

  private interface Operation {
    void runOperation() throws IOException;
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final SinkSpec spec;
  private final Columns rows;

  private FileSinkBenchmark(int partitionCount) {
    spec =
        new SinkSpec(
            "benchmark",
            0,
            1,
            partitionCount,
            BuiltInJobs.findJob("usage-totals").orElseThrow().getSchemas());
    rows = new Columns(spec.schemas().outputSchema(), ROWS_PER_COMMIT);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("tally-sink-benchmark");
    try {
      StoreContext context =
          new StoreContext(
              FileSystemDisk.openDirectory(directory),
              new Metrics(),
              LedgerSettings.FILE_BYTES.defaultValue(),
              1);
      FileSink.Options options =
          new FileSink.Options(
              Long.parseLong(arguments[2]), LedgerSettings.COMPACTION_MIN_BYTES.defaultValue());
      new FileSinkBenchmark(Integer.parseInt(arguments[0]))
          .runBenchmark(context, options, Integer.parseInt(arguments[1]));
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private void runBenchmark(StoreContext context, FileSink.Options options, int batchCount)
      throws IOException {
    try (FileSink sink = FileSink.openSink(spec, context, options)) {
      writeBatches(sink, batchCount);
      KeyFilter everyKey = new KeyFilter(List.of(), rows);
      long scanNanos =
          measureCpuNanos(
              () -> {
                for (int partition : spec.listPartitions()) {
                  checkRowCount(sink.readTotals(batchCount, partition, everyKey), KEY_COUNT);
                }
              });
      System.out.printf("scan %d ns/key%n", scanNanos / KEY_COUNT / spec.partitionCount());
      measureRestore(sink, batchCount);
      for (String round : List.of("first", "later")) {
        long lookupNanos = measureCpuNanos(() -> runLookups(sink, batchCount));
        System.out.printf("%s lookups %d us each%n", round, lookupNanos / LOOKUP_COUNT / 1000);
      }
    }
    long openNanos = measureCpuNanos(() -> FileSink.openSink(spec, context, options).close());
    System.out.printf("restart %d ns/key%n", openNanos / KEY_COUNT / spec.partitionCount());
  }

  /** The first third of the batches is the warm-up. The history is as long as 8 GB would allow. */
  private void writeBatches(FileSink sink, int batchCount) throws IOException {
    long historyBytes = LedgerSettings.HISTORY_BYTES.defaultValue() / 1000 * spec.partitionCount();
    long writeNanos = 0;
    long compactionNanos = 0;
    long rowCount = 0;
    for (long index = 1; index <= batchCount; index++) {
      long batch = index;
      List<StateCommit> commits =
          spec.listPartitions().stream().map(partition -> createCommit(batch, partition)).toList();
      long weight = batch > batchCount / 3 ? 1 : 0;
      writeNanos +=
          weight
              * measureCpuNanos(
                  () -> {
                    sink.commitStates(TOKEN, commits);
                    sink.publishBatch(
                        TOKEN,
                        batch,
                        0,
                        new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0));
                  });
      compactionNanos +=
          weight
              * measureCpuNanos(
                  () -> {
                    while (sink.compactStorage(
                        new Retention(batch - 1, batch - 1, batch, historyBytes))) {}
                  });
      rowCount += weight * ROWS_PER_COMMIT * spec.partitionCount();
    }
    System.out.printf(
        "write %d ns/row%ncompaction %d ns/row%n",
        writeNanos / rowCount, compactionNanos / rowCount);
  }

  /** In the first round, the code that loads a state is not yet compiled, as on a worker. */
  private void measureRestore(FileSink sink, long batch) throws IOException {
    CompiledJob job =
        JobCompiler.compileJob(
            BuiltInJobs.findJob("usage-totals").orElseThrow(), spec.partitionCount());
    for (String round : List.of("first", "later")) {
      long readNanos = 0;
      long loadNanos = 0;
      for (int partition : spec.listPartitions()) {
        List<ByteSlice> chunks = new ArrayList<>();
        readNanos +=
            measureCpuNanos(
                () -> chunks.addAll(sink.readState(batch, 0, partition).orElseThrow().chunks()));
        loadNanos +=
            measureCpuNanos(
                () ->
                    job.adoptReplica(
                        new PartitionHead(partition, batch, 0), StateReplica.applyChunks(chunks)));
      }
      long keyCount = (long) KEY_COUNT * spec.partitionCount();
      System.out.printf(
          "%s restores %d ns/key to read, %d to load%n",
          round, readNanos / keyCount, loadNanos / keyCount);
    }
  }

  private void runLookups(FileSink sink, long batch) throws IOException {
    for (int count = 0; count < LOOKUP_COUNT; count++) {
      int partition = random.nextInt(spec.partitionCount());
      rows.setLong(0, 0, getSubscriber(random.nextInt(KEY_COUNT)));
      checkRowCount(sink.readTotals(batch, partition, new KeyFilter(List.of(0), rows)), 1);
    }
  }

  /** The first batches sweep the keys. Later ones draw them with a Zipf exponent of 0.5. */
  private StateCommit createCommit(long batch, int partition) {
    int firstNewSlot = (int) Math.min(KEY_COUNT, (batch - 1) * ROWS_PER_COMMIT);
    StateStep.Builder step =
        StateStep.newBuilder().setRowCount(firstNewSlot).setUnreportedRows(ByteString.EMPTY);
    if (batch == 1) {
      step.setReset(
          StateShape.newBuilder().setLayout(TableLayouts.describeSchema(rows.getSchema(), 1)));
    }
    if (firstNewSlot < KEY_COUNT) {
      rows.clear();
      for (int slot = firstNewSlot; slot < firstNewSlot + ROWS_PER_COMMIT; slot++) {
        EncodedRowsCodec.appendValues(
            rows, getSubscriber(slot), drawVolume(26), drawVolume(29), drawVolume(10));
      }
      step.setAppendedRows(RowCodec.encodeRows(rows));
    } else {
      addUpdates(step);
    }
    CommitSummary summary =
        new CommitSummary(new PartitionHead(partition, batch, batch), ByteSlice.EMPTY);
    return new StateCommit(
        new Commit(summary, PackedRows.EMPTY, PackedRows.EMPTY, PackedRows.EMPTY),
        ByteSlice.wrap(StateChanges.newBuilder().addSteps(step).build().toByteArray()),
        true);
  }

  private void addUpdates(StateStep.Builder step) {
    Set<Integer> slots = new TreeSet<>();
    while (slots.size() < ROWS_PER_COMMIT) {
      long rank = (long) (Math.pow(random.nextDouble(), 2) * KEY_COUNT);
      slots.add((int) (rank * 7_919 % KEY_COUNT));
    }
    Columns gaps = new Columns(DecodedStep.GAP_SCHEMA, 0);
    Columns values = new Columns(TableLayouts.getValueSchema(rows.getSchema(), 1), 0);
    long nextSlot = 0;
    for (int slot : slots) {
      EncodedRowsCodec.appendValues(gaps, slot - nextSlot);
      EncodedRowsCodec.appendValues(
          values, drawVolume(13), drawVolume(16), 1 + random.nextInt(50) / 49);
      nextSlot = slot + 1L;
    }
    step.setSlotGaps(RowCodec.encodeRows(gaps))
        .setUpdatedValues(RowCodec.encodeRows(values))
        .addAllRelativeColumns(List.of(0, 1, 2));
  }

  /** Returns a log-normal value whose median has {@code bitCount} bits. */
  private long drawVolume(int bitCount) {
    return (long) Math.pow(2, bitCount + 2 * random.nextGaussian());
  }

  private static long getSubscriber(long rank) {
    return FIRST_SUBSCRIBER + rank * 2_654_435_761L % (1L << 30);
  }

  private static void checkRowCount(Optional<List<PackedRows>> chunks, int expected) {
    int rowCount = chunks.orElseThrow().stream().mapToInt(PackedRows::rowCount).sum();
    if (rowCount != expected) {
      throw new IllegalStateException("rowCount=%d, expected %d".formatted(rowCount, expected));
    }
  }

  private static long measureCpuNanos(Operation operation) throws IOException {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    operation.runOperation();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }
}
