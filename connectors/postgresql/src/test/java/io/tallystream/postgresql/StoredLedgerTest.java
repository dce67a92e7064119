package io.tallystream.postgresql;

import static io.tallystream.postgresql.ServerExtension.runSql;
import static io.tallystream.postgresql.ServerExtension.waitUpToTimeout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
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
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.SinkState;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.conformance.SinkDriver;
import io.tallystream.conformance.TestRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the schema that each release wrote; see docs/formats.md. */
class StoredLedgerTest {
  @RegisterExtension static final ServerExtension SERVER = new ServerExtension();

  private static final Path DUMPS = Path.of("src/test/resources/stored-ledgers");
  private static final Schema OUTPUT_SCHEMA =
      Schema.of(
          Field.ofDigits("subscriber_id"),
          Field.ofDate("period"),
          Field.ofString("tariff"),
          Field.ofTimestamp("last_time"),
          Field.ofInteger("total"));
  private static final JobSchemas SCHEMAS =
      new JobSchemas(Schema.of(Field.ofInteger("volume")), OUTPUT_SCHEMA, 2, 1);
  private static final SinkSpec SPEC = new SinkSpec("stored", 0, 1, 2, SCHEMAS);
  private static final WriteToken TOKEN = new WriteToken(3, 1);
  private static final long NO_LIMIT = 1L << 40;

  /** With {@code -DnewRelease=VERSION}, writes that release's dump with the current code. */
  @BeforeAll
  static void createDumpOfNewRelease() throws Exception {
    String release = System.getProperty("newRelease");
    if (release == null) {
      return;
    }
    Database database = SERVER.getServer().getDatabase();
    try (Sink sink = openSink(database)) {
      sink.raiseEpoch(TOKEN.epoch());
      sink.discardCommits(new WriteToken(TOKEN.epoch(), 0), false);
      for (long batch = 1; batch <= 3; batch++) {
        commitBatch(sink, batch);
        publishBatch(sink, batch);
      }
      compactThrough(sink, 2);
      commitBatch(sink, 4);
    }
    Files.writeString(
        DUMPS.resolve(release + ".sql"), dumpSchema(database), StandardOpenOption.CREATE_NEW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "cb435ba5", "0.3.0", "0.4.0", "0.5.0"})
  void readsEveryRowAndContinues(String release) throws Exception {
    Database database = loadDump(release);
    try (Sink sink = openSink(database)) {
      SinkState state = sink.loadState();
      assertThat(state)
          .usingRecursiveComparison()
          .ignoringCollectionOrder()
          .ignoringFields("unpublishedCommits")
          .isEqualTo(
              new SinkState(
                  TOKEN, 3, -3, false, List.of(createHead(0, 3), createHead(1, 3)), List.of()));
      checkSummaries(state.unpublishedCommits(), 4);
      checkTotals(sink, 2);
      ((QueryableSink) sink).setConfirmed(TOKEN, true);
      checkPublishedBatches(sink, database, 3);
      assertThat(
              queryRows(
                  database,
                  "SELECT subscriber_id, period, tariff, last_time AT TIME ZONE 'UTC', total FROM totals"))
          .containsExactlyInAnyOrder(
              "(01,2025-01-01,Café,\"1970-01-01 00:00:00.001\",101)",
              "(02,2025-01-01,Café,\"1970-01-01 00:00:00.002\",202)",
              "(03,2025-01-01,Café,\"1970-01-01 00:00:00.003\",303)",
              "(04,2025-01-01,Café,\"1970-01-01 00:00:00.003\",304)",
              "(05,2025-01-01,Café,\"1970-01-01 00:00:00.003\",305)");

      publishBatch(sink, 4);
      commitBatch(sink, 5);
      publishBatch(sink, 5);
      compactThrough(sink, 5);
      checkPublishedBatches(sink, database, 5);
    }
  }

  /** Any further object would keep {@code pg_restore --clean} from dropping the schema. */
  @Test
  void addsNoObjectOrColumnBeforeTheUpgradeIsFinalized() throws Exception {
    Database database = loadDump("0.4.0");
    String objectQuery =
        """
        SELECT (SELECT count(*) FROM pg_proc WHERE pronamespace = 'tally'::regnamespace)
          + (SELECT count(*) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relnamespace = 'tally'::regnamespace)
        """;
    String definitionQuery =
        "SELECT sum(hashtext(pg_get_functiondef(oid))) FROM pg_proc WHERE pronamespace = 'tally'::regnamespace AND prokind = 'f'";
    long releasedCount = runSql(database, objectQuery);
    long releasedHash = runSql(database, definitionQuery);
    AtomicInteger featureLevel = new AtomicInteger(4);
    try (Sink sink =
        ServerExtension.createFactoryAtLevel(database, featureLevel::get).openSink(SPEC)) {
      compactThrough(sink, 2);
      assertThat(runSql(database, objectQuery)).isEqualTo(releasedCount);
      assertThat(runSql(database, definitionQuery)).isEqualTo(releasedHash);

      featureLevel.set(5);
      ((QueryableSink) sink).setConfirmed(TOKEN, true);
      waitUpToTimeout()
          .ignoreExceptions()
          .until(
              () -> {
                compactThrough(sink, 2);
                return runSql(database, "SELECT max(_batch) FROM find_changes(2)") == 3;
              });
      publishBatch(sink, 4);
      commitBatch(sink, 5);
      publishBatch(sink, 5);
      checkPublishedBatches(sink, database, 5);
    }
  }

  @Test
  void upgradesWhileAReaderArrives() throws Exception {
    Database database = loadDump("cb435ba5");
    String waiterQuery = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    FutureTask<Sink> upgrade = new FutureTask<>(() -> openSink(database));
    // This reader behaves like one whose only deadlock check has passed.
    FutureTask<Long> read =
        new FutureTask<>(
            () ->
                runSql(
                    database,
                    "SET deadlock_timeout = '1h'; SET tallystream.allow_unconfirmed = on; SELECT visible_batch FROM status"));
    try (Connection blocker = database.openConnection()) {
      blocker.setAutoCommit(false);
      new Session(blocker).executeScript("ALTER FUNCTION decode_timestamp COST 101");
      new Thread(upgrade).start();
      waitUpToTimeout().until(() -> runSql(database, waiterQuery) == 1);
      new Thread(read).start();
      waitUpToTimeout().until(() -> runSql(database, waiterQuery) == 2);
      blocker.rollback();
    }

    upgrade.get().close();
    assertThat(read.get()).isEqualTo(3);
  }

  @Test
  void upgradesAtomicallyAndKeepsGrantsAndDependentViews() throws Exception {
    Database database = loadDump("0.1.0");
    runSql(
        database,
        """
        CREATE ROLE reader;
        GRANT USAGE ON SCHEMA tally TO reader;
        GRANT SELECT ON ALL TABLES IN SCHEMA tally TO reader;
        CREATE VIEW invoices AS SELECT subscriber_id, total FROM totals
        """);
    // The upgrade waits for this lock near its end, and is terminated there.
    try (Connection blocker = database.openConnection()) {
      blocker.setAutoCommit(false);
      new Session(blocker).executeScript("ALTER FUNCTION find_totals COST 101");
      FutureTask<Sink> upgrade = new FutureTask<>(() -> openSink(database));
      new Thread(upgrade).start();
      waitUpToTimeout()
          .until(
              () ->
                  runSql(
                          database,
                          "SELECT count(pg_terminate_backend(pid)) FROM pg_locks WHERE NOT granted")
                      > 0);
      assertThatThrownBy(upgrade::get).hasCauseInstanceOf(IOException.class);
    }
    assertThat(runSql(database, "SELECT count(*) FROM shards WHERE identity LIKE 'format=1 %'"))
        .isOne();
    assertThat(runSql(database, "SELECT sum(total) FROM invoices")).isEqualTo(1215);

    try (Sink sink = openSink(database)) {
      ((QueryableSink) sink).setConfirmed(TOKEN, true);
      checkPublishedBatches(sink, database, 3);
    }
    assertThat(runSql(database, "SELECT sum(total) FROM invoices")).isEqualTo(1215);
    assertThat(
            runSql(
                database,
                "SET ROLE reader; SELECT count(*) FROM totals, rejects; SELECT total FROM find_totals('04')"))
        .isEqualTo(304);
  }

  private static Database loadDump(String release) throws IOException, InterruptedException {
    Database database = SERVER.getServer().getDatabase();
    database.dropSchema();
    runClientProgram(
        database,
        "psql",
        "--no-psqlrc",
        "--set=ON_ERROR_STOP=1",
        "--file=" + DUMPS.resolve(release + ".sql"));
    return database;
  }

  /** Checks the totals and the whole history through the sink, and each SQL view. */
  private static void checkPublishedBatches(Sink sink, Database database, long lastBatch)
      throws IOException, SQLException {
    checkTotals(sink, lastBatch);
    assertThat(queryRows(database, "SELECT * FROM status"))
        .containsExactly("(%s,3)".formatted(lastBatch));
    assertThat(queryRows(database, "SELECT total FROM find_totals('04')"))
        .containsExactly(lastBatch < 4 ? "(304)" : "(404)");
    for (long batch = 1; batch <= lastBatch; batch++) {
      PublishedBatch published = sink.readBatch(batch).orElseThrow();
      assertThat(published.manifest().toByteArray())
          .isEqualTo(SinkDriver.createManifest(batch).encoded().toByteArray());
      checkSummaries(published.commits(), batch);
      assertThat(readOutput(sink, batch, Sink.Output.ROWS, OUTPUT_SCHEMA))
          .containsExactlyInAnyOrderElementsOf(listRows(batch));
      assertThat(readOutput(sink, batch, Sink.Output.FINAL_ROWS, OUTPUT_SCHEMA))
          .containsExactly(createRow(batch, batch));
      assertThat(readOutput(sink, batch, Sink.Output.REJECTS, SCHEMAS.getRejectSchema()))
          .containsExactly(createReject(batch));
      assertThat(
              queryRows(
                  database, "SELECT total - 101 * _batch FROM changes WHERE _batch = " + batch))
          .containsExactlyInAnyOrder("(0)", "(1)", "(2)");
      assertThat(queryRows(database, "SELECT * FROM rejects WHERE _batch = " + batch))
          .containsExactly("(7,1,%1$s,-%1$s,negative,%1$s,0)".formatted(batch));
      assertThat(
              queryRows(
                  database,
                  "SELECT record_count, site_id, first_sequence, count FROM manifests JOIN manifest_runs USING (batch) WHERE batch = "
                      + batch))
          .containsExactly("(10,7,%s,10)".formatted(10 * batch));
    }
  }

  private static void checkTotals(Sink sink, long batch) throws IOException {
    List<List<Object>> expectedRows = new ArrayList<>(listRows(batch));
    for (long subscriber = 1; subscriber <= batch; subscriber++) {
      expectedRows.add(createRow(subscriber, subscriber));
    }
    KeyFilter everyKey = new KeyFilter(List.of(), new Columns(OUTPUT_SCHEMA, 0));
    for (int partition : SPEC.listPartitions()) {
      assertThat(
              TestRows.unpackRows(
                  OUTPUT_SCHEMA, sink.readTotals(batch, partition, everyKey).orElseThrow()))
          .as("totals of partition=%d as of batch=%d", partition, batch)
          .containsExactlyInAnyOrderElementsOf(selectRows(expectedRows, partition));
    }
  }

  private static void checkSummaries(List<CommitSummary> summaries, long batch) {
    assertThat(summaries)
        .allSatisfy(
            summary -> assertThat(summary.details().toByteArray()).isEqualTo(createDetails(batch)))
        .extracting(CommitSummary::head)
        .containsExactlyInAnyOrder(createHead(0, batch), createHead(1, batch));
  }

  /** Batch b has the final row of subscriber b, the rows of the next two, and one reject. */
  private static void commitBatch(Sink sink, long batch) throws IOException {
    for (int partition : SPEC.listPartitions()) {
      Commit commit =
          new Commit(
              new CommitSummary(createHead(partition, batch), ByteSlice.wrap(createDetails(batch))),
              TestRows.packRows(OUTPUT_SCHEMA, selectRows(listRows(batch), partition)),
              TestRows.packRows(
                  OUTPUT_SCHEMA, selectRows(List.of(createRow(batch, batch)), partition)),
              partition == 0
                  ? TestRows.packRows(SCHEMAS.getRejectSchema(), List.of(createReject(batch)))
                  : PackedRows.EMPTY);
      sink.commitPartitions(TOKEN, List.of(commit));
    }
  }

  private static void publishBatch(Sink sink, long batch) throws IOException {
    sink.publishBatch(TOKEN, batch, -batch, SinkDriver.createManifest(batch));
  }

  private static void compactThrough(Sink sink, long batch) throws IOException {
    while (sink.compactStorage(new Retention(batch, batch, 0, NO_LIMIT))) {}
  }

  private static List<List<Object>> listRows(long batch) {
    return List.of(createRow(batch + 1, batch), createRow(batch + 2, batch));
  }

  private static List<Object> createRow(long subscriber, long batch) {
    return List.of(
        Digits.encodeDigits("0" + subscriber), 20_089L, "Café", batch, 100 * batch + subscriber);
  }

  private static List<Object> createReject(long batch) {
    return List.of(7L, 1L, batch, -batch, "negative");
  }

  private static PartitionHead createHead(int partition, long batch) {
    return new PartitionHead(partition, batch, Long.MIN_VALUE + 10 * batch + partition);
  }

  private static byte[] createDetails(long batch) {
    return ("details\0" + batch).getBytes(UTF_8);
  }

  private static List<List<Object>> selectRows(List<List<Object>> rows, int partition) {
    return rows.stream()
        .filter(
            row ->
                SCHEMAS.getPartition(
                        TestRows.toColumns(OUTPUT_SCHEMA, List.of(row)), 0, SPEC.partitionCount())
                    == partition)
        .toList();
  }

  private static List<List<Object>> readOutput(
      Sink sink, long batch, Sink.Output output, Schema schema) throws IOException {
    return TestRows.unpackRows(
        schema, sink.readOutput(batch, SPEC.listPartitions(), output).orElseThrow());
  }

  /** Returns each row in PostgreSQL's text form. */
  private static List<String> queryRows(Database database, String sql)
      throws IOException, SQLException {
    try (Connection connection = database.openConnection()) {
      return new Session(connection)
          .queryRows(row -> row.getString(1), "SELECT r::text FROM (" + sql + ") r");
    }
  }

  private static Sink openSink(Database database) throws IOException {
    return ServerExtension.createEagerFactory(database, NO_LIMIT).openSink(SPEC);
  }

  private static String dumpSchema(Database database) throws IOException, InterruptedException {
    String dump =
        runClientProgram(
            database,
            "pg_dump",
            "--inserts",
            "--no-owner",
            "--schema=" + database.url().getSchemaName());
    // Drops comments, blank lines, and the backslash commands that older versions of psql lack.
    return dump.replaceAll("(?m)^(--.*|\\\\.*)?\\n", "");
  }

  private static String runClientProgram(Database database, String... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder command =
        new ProcessBuilder(arguments).redirectError(ProcessBuilder.Redirect.INHERIT);
    command.command().add(database.url().text().substring("jdbc:".length()));
    command.environment().put("PGPASSWORD", Files.readString(database.passwordFile()).strip());
    Process process = command.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit code of %s", arguments[0]).isZero();
    return output;
  }
}
