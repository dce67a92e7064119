package io.tallystream.benchmarks.postgresql;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.benchmarks.traffic.Permutation;
import io.tallystream.metering.UsageTotalsJob;
import io.tallystream.postgresql.Database;
import io.tallystream.postgresql.testing.TemporaryServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Runs one merge cycle of each layout named in the arguments, at a tenth of the reference workload:
 * 9 million keys in 100 partitions, and 90 batches of 200,000 uniformly chosen keys.
 */
public final class LayoutBenchmark {
  private static final int KEY_COUNT = 9_000_000;
  private static final int BATCH_KEY_COUNT = 200_000;
  private static final int LOAD_BATCH_COUNT = KEY_COUNT / BATCH_KEY_COUNT;
  private static final int MEASURED_BATCH_COUNT = 90;
  private static final int LOOKUP_COUNT = 41;
  private static final long FIRST_KEY = Digits.encodeDigits("262010000000000");
  private static final SinkSpec SPEC =
      new SinkSpec("benchmark", 0, 1, 100, new UsageTotalsJob().getSchemas());

  private final Layout layout;
  private final Connection connection;
  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] recordCounts = new int[KEY_COUNT];
  private final Permutation keyOrder = new Permutation(KEY_COUNT, 1);

  private LayoutBenchmark(Layout layout, Connection connection) {
    this.layout = layout;
    this.connection = connection;
  }

  public static void main(String[] layoutNames) throws Exception {
    for (String name : layoutNames) {
      try (TemporaryServer server =
              TemporaryServer.createServer(
                  "shared_buffers=2GB", "max_wal_size=4GB", "wal_buffers=256MB");
          Layout layout = createLayout(name, server.getDatabase());
          Connection connection = server.getDatabase().openConnection()) {
        System.out.println(name + ": " + new LayoutBenchmark(layout, connection).measureCycle());
      }
    }
  }

  private static Layout createLayout(String name, Database database) throws Exception {
    return switch (name) {
      case "upserts" -> new RowLayout(database, true);
      case "batch-tables" -> new RowLayout(database, false);
      case "arrays-sql-merge" -> new ArrayLayout(database, SPEC, "none", true);
      case "arrays-none", "arrays-lz4", "arrays-pglz" ->
          new ArrayLayout(database, SPEC, name.substring("arrays-".length()), false);
      default -> throw new IllegalArgumentException("unknown layout=" + name);
    };
  }

  private String measureCycle() throws Exception {
    long batch = 0;
    while (batch < LOAD_BATCH_COUNT) {
      layout.writeBatch(batch + 1, createBatch((int) batch++ * BATCH_KEY_COUNT));
    }
    layout.mergeBatches(batch);
    Connections.executeSql(connection, "CHECKPOINT");
    long startWalBytes = queryLong("SELECT pg_current_wal_lsn() - '0/0'");
    double startCpuSeconds = getServerCpuSeconds();
    long writeNanos = 0;
    for (int index = 0; index < MEASURED_BATCH_COUNT; index++) {
      List<Columns> rows = createBatch(random.nextInt(KEY_COUNT));
      writeNanos -= System.nanoTime();
      layout.writeBatch(++batch, rows);
      writeNanos += System.nanoTime();
    }
    double writeCpuSeconds = getServerCpuSeconds() - startCpuSeconds;
    long peakBytes = queryLong("SELECT pg_database_size(current_database())");
    double lookupMillis = measureMedianLookupMillis();
    startCpuSeconds = getServerCpuSeconds();
    long mergeNanos = -System.nanoTime();
    layout.mergeBatches(batch);
    mergeNanos += System.nanoTime();
    double mergeCpuSeconds = getServerCpuSeconds() - startCpuSeconds;
    measureMedianLookupMillis();
    double rowCount = (double) MEASURED_BATCH_COUNT * BATCH_KEY_COUNT;
    return "write %.2fM rows/s, with merge %.2fM rows/s; server CPU %.0f + %.0f ns/row; WAL %.0f B/row; size %.0f B/key; lookup %.1f ms"
        .formatted(
            rowCount * 1e3 / writeNanos,
            rowCount * 1e3 / (writeNanos + mergeNanos),
            writeCpuSeconds * 1e9 / rowCount,
            mergeCpuSeconds * 1e9 / rowCount,
            (queryLong("SELECT pg_current_wal_lsn() - '0/0'") - startWalBytes) / rowCount,
            (double) peakBytes / KEY_COUNT,
            lookupMillis);
  }

  /** Returns new totals for consecutive keys of a shuffled order, by partition. */
  private List<Columns> createBatch(int firstRank) {
    Schema schema = SPEC.schemas().outputSchema();
    List<Columns> rowsByPartition =
        Stream.generate(() -> new Columns(schema, 4096)).limit(SPEC.partitionCount()).toList();
    Columns row = new Columns(schema, 1);
    row.addRows(1);
    for (int rank = firstRank; rank < firstRank + BATCH_KEY_COUNT; rank++) {
      int keyIndex = (int) keyOrder.mapForward(rank % KEY_COUNT);
      long volume =
          Math.round(50_000 * Math.exp(2.5 * random.nextGaussian())) * ++recordCounts[keyIndex];
      row.setLong(0, 0, FIRST_KEY + keyIndex);
      row.setLong(1, 0, volume * 15 / 100);
      row.setLong(2, 0, volume * 85 / 100);
      row.setLong(3, 0, recordCounts[keyIndex]);
      rowsByPartition
          .get(SPEC.schemas().getPartition(row, 0, SPEC.partitionCount()))
          .appendRow(row, 0);
    }
    return rowsByPartition;
  }

  /** Also checks the answers. */
  private double measureMedianLookupMillis() throws SQLException {
    long[] durationsNanos = new long[LOOKUP_COUNT];
    for (int index = 0; index < LOOKUP_COUNT; index++) {
      int keyIndex = random.nextInt(KEY_COUNT);
      long startNanos = System.nanoTime();
      long recordCount = queryLong(layout.formatLookup(FIRST_KEY + keyIndex));
      durationsNanos[index] = System.nanoTime() - startNanos;
      if (recordCount != recordCounts[keyIndex]) {
        throw new IllegalStateException(
            "record_count=%d, expected %d".formatted(recordCount, recordCounts[keyIndex]));
      }
    }
    Arrays.sort(durationsNanos);
    return durationsNanos[LOOKUP_COUNT / 2] / 1e6;
  }

  private long queryLong(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? result.getLong(1) : -1;
    }
  }

  /** Sums the user and system ticks of every server process and of its exited children. */
  private static double getServerCpuSeconds() {
    long tickCount = 0;
    for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
      try {
        String status = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
        String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
        tickCount += Arrays.stream(fields, 11, 15).mapToLong(Long::parseLong).sum();
      } catch (IOException exited) {
        // Its ticks have moved to its parent.
      }
    }
    return tickCount / 100.0;
  }
}
