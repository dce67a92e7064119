package io.tallystream.postgresql;

import static io.tallystream.postgresql.ServerExtension.addParameters;
import static io.tallystream.postgresql.ServerExtension.replacePorts;
import static io.tallystream.postgresql.ServerExtension.runSql;
import static io.tallystream.postgresql.ServerExtension.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.conformance.SinkDriver;
import io.tallystream.conformance.TestRows;
import io.tallystream.postgresql.testing.TemporaryServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The server comes back with older or damaged data, and nobody reads a wrong total. */
@Timeout(300)
class DataLossTest {
  @RegisterExtension static final ServerExtension SERVER = new ServerExtension();

  private static final SinkSpec SPEC = new SinkSpec("loss", 0, 1, 4, TestRows.SIMPLE_SCHEMAS);
  private static final long NO_LIMIT = 1L << 40;
  private static final Retention KEEP_ALL = new Retention(0, 0, 0, NO_LIMIT);

  private final TemporaryServer server = SERVER.getServer();
  private final Database database = server.getDatabase().withNewSchema();
  private SinkDriver driver;

  @BeforeEach
  void publishTwoBatches() throws IOException {
    driver = new SinkDriver(ServerExtension.createEagerFactory(database, NO_LIMIT), SPEC, 1);
    driver.confirmSink();
    driver.publishBatches(2);
  }

  @AfterEach
  void closeSink() throws IOException {
    driver.close();
  }

  @Test
  void failsQueriesAfterARestartUntilTheShardConfirms() throws Exception {
    driver.reopenSink();
    assertThat(readVisibleBatch()).isEqualTo(2);
    server.killServer();
    server.startServer();
    assertUnconfirmed(database);
    driver.reopenSink();
    assertUnconfirmed(database);
    driver.confirmSink();
    assertThat(readVisibleBatch()).isEqualTo(2);
    ((QueryableSink) driver.getSink()).setConfirmed(driver.getToken(), false);
    assertUnconfirmed(database);
  }

  @Test
  void skipsAStandbyAndFailsItsQueriesAfterThePromotionToo() throws Exception {
    try (TemporaryServer standby = server.createStandby()) {
      driver.publishBatches(1);
      Database both = replacePorts(database, standby.getPort(), server.getPort());
      assertThat(runSql(both, "SELECT visible_batch FROM status")).isEqualTo(3);

      Database lagging =
          addParameters(replacePorts(database, standby.getPort()), "targetServerType=any");
      assertUnconfirmed(lagging);
      assertThat(
              runSql(
                  lagging,
                  "SET tallystream.allow_unconfirmed = on; SELECT visible_batch FROM status"))
          .isEqualTo(2);
      standby.runClient("psql", "--command=SELECT pg_promote()");
      assertUnconfirmed(lagging);
    }
  }

  @Test
  void noticesARestoreWhileIdle() throws Exception {
    dumpSchema();
    driver.publishBatches(1);
    server.runClient("pg_restore", "--clean", "--single-transaction", "backup");
    assertUnconfirmed(database);
    waitForSinkFailure("PostgreSQL");
    driver.reopenSink();
    assertThat(driver.getSink().loadState().publishedBatch()).isEqualTo(2);
    assertUnconfirmed(database);
  }

  @Test
  void opensNoSchemaThatIsStillBeingRestored() throws Exception {
    dumpSchema();
    driver.close();
    database.dropSchema();
    for (String section : List.of("pre-data", "data")) {
      server.runClient("pg_restore", "--section=" + section, "backup");
      assertThatThrownBy(driver::reopenSink)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("is incomplete");
      assertThatThrownBy(this::readVisibleBatch).hasFieldOrPropertyWithValue("SQLState", "55000");
    }
    server.runClient("pg_restore", "--section=post-data", "backup");
    driver.reopenSink();
    driver.checkState();
  }

  @Test
  void refusesARestoreIntoTablesThatTheShardCreatedFirst() throws Exception {
    dumpSchema();
    driver.close();
    database.dropSchema();
    driver.reopenSink();
    assertThatThrownBy(() -> server.runClient("pg_restore", "backup"))
        .hasMessageContaining("only the ledger writes");
    assertThat(runSql(database, "SELECT count(*) FROM total_chunks")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"f0", "f1"})
  void servesNoDamagedTotalAndEmptiesTheLedger(String column) throws Exception {
    long key =
        runSql(
            database,
            "SELECT f0[1] FROM total_chunks WHERE partition = 1 ORDER BY precedence DESC LIMIT 1");
    runSql(
        database,
        "UPDATE total_chunks SET %1$s[1] = %1$s[1] # (1::bigint << 32) WHERE partition = 1"
            .formatted(column));
    for (String source : List.of("totals", "changes", "find_totals(" + key + ")")) {
      assertQueryFails(database, source, "XX001");
    }
    assertThatThrownBy(() -> driver.readTotals(2, 1)).hasMessageContaining("fails its checksum");
    assertEmptiedWhenReopened();
  }

  @Test
  void failsQueriesInACopyOfTheDatabase() throws Exception {
    server.runClient("psql", "--command=CREATE DATABASE original");
    try (SinkDriver writer =
        new SinkDriver(
            ServerExtension.createEagerFactory(selectDatabase("original"), NO_LIMIT), SPEC, 1)) {
      writer.publishBatches(1);
      writer.confirmSink();
    }
    server.runClient("psql", "--command=CREATE DATABASE backup TEMPLATE original");
    assertUnconfirmed(selectDatabase("backup"));
    assertThat(runSql(selectDatabase("original"), "SELECT visible_batch FROM status")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"totals", "find_totals(1)", "changes", "rejects", "manifests"})
  void failsATransactionWhoseSnapshotPrecedesARepair(String source) throws Exception {
    try (Connection reader = database.openConnection()) {
      reader.setAutoCommit(false);
      reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      Session session = new Session(reader);
      session.executeScript("SET tallystream.allow_unconfirmed = on; SELECT 1");
      runSql(database, "UPDATE total_chunks SET f1[1] = f1[1] # 1");
      waitForSinkFailure("fails its checksum");
      assertEmptiedWhenReopened();
      assertThatThrownBy(() -> session.executeScript("SELECT count(*) FROM " + source))
          .hasFieldOrPropertyWithValue("SQLState", "55000");
    }
  }

  /** The rows of a zeroed page disappear as if they had been deleted. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "total_chunks WHERE precedence <= 0",
        "total_chunks WHERE precedence > 5",
        "total_chunks",
        "commits",
        "partitions"
      })
  void servesAndMergesNoTotalsThatLackRows(String lostRows) throws Exception {
    driver.compactStorage(new Retention(2, 2, 2, 0));
    driver.publishBatches(3);
    long key = runSql(database, "SELECT f0[1] FROM total_chunks WHERE partition = 1");
    runSql(database, "DELETE FROM " + lostRows);
    assertQueryFails(database, "totals", "XX001");
    assertQueryFails(database, "find_totals(" + key + ")", "XX001");
    try (SinkDriver other =
        new SinkDriver(ServerExtension.createEagerFactory(database, NO_LIMIT), SPEC, 1)) {
      assertThatThrownBy(() -> other.readTotals(5, 1)).hasMessageContaining("are missing");
    }
    waitForSinkFailure(new Retention(5, 5, 5, 0), "are missing");
    assertEmptiedWhenReopened();
  }

  @ParameterizedTest
  @CsvSource({
    "audit_log, 1, manifests",
    "audit_log, 2, manifests",
    "audit_log, 3, manifest_runs",
    "history_log, 2, changes"
  })
  void servesNoLogThatLacksABatch(String table, long batch, String view) throws Exception {
    driver.publishBatches(1);
    runSql(database, "DELETE FROM %s WHERE batch = %d".formatted(table, batch));
    assertQueryFails(database, view, "XX001");
    waitForSinkFailure("are missing");
    assertEmptiedWhenReopened();
  }

  @ParameterizedTest
  @CsvSource({"record_count, manifests", "cut_time_millis, manifests", "counts[1], manifest_runs"})
  void servesNoDamagedManifest(String column, String view) throws Exception {
    runSql(database, "UPDATE audit_log SET %1$s = %1$s # 1 WHERE batch = 1".formatted(column));
    assertQueryFails(database, "(SELECT batch FROM " + view + ")", "XX001");
    waitForSinkFailure("damaged");
    assertEmptiedWhenReopened();
  }

  @ParameterizedTest
  @CsvSource({"history_log, manifest", "commits, details"})
  void readsNoDamagedBatch(String table, String column) throws Exception {
    runSql(database, "UPDATE %s SET %2$s = %2$s || 'x' WHERE batch = 1".formatted(table, column));
    assertThatThrownBy(() -> driver.getSink().readBatch(1)).hasMessageContaining("damaged");
    assertEmptiedWhenReopened();
  }

  @Test
  void servesNoManifestsThatLackARestoredBatch() throws Exception {
    QueryableSink sink = reseedAtBatch(3);
    for (long batch = 3; batch > 0; ) {
      batch = sink.restoreAudit(batch, SinkDriver.createManifest(batch), new TreeMap<>());
    }
    assertThat(runSql(database, "SELECT count(*) FROM manifests")).isEqualTo(3);
    runSql(database, "DELETE FROM audit_log WHERE batch = 2");
    assertQueryFails(database, "manifests", "XX001");
  }

  @Test
  void findsChunksThatWereLostBeforeTheirBatchWasPublished() throws Exception {
    driver.commitThrough(3, SPEC.listPartitions());
    runSql(
        database,
        "DELETE FROM total_chunks WHERE precedence > 5; DELETE FROM reject_chunks WHERE batch = 3");
    driver.publishBatches(2);
    assertQueryFails(database, "totals", "XX001");
    assertQueryFails(database, "rejects", "XX001");
  }

  @ParameterizedTest
  @CsvSource({
    "total_chunks WHERE precedence BETWEEN 2 AND 3, changes",
    "reject_chunks WHERE batch = 1, rejects"
  })
  void servesNoHistoryThatLacksRows(String lostRows, String view) throws Exception {
    driver.compactStorage(new Retention(2, 2, 0, NO_LIMIT));
    runSql(database, "DELETE FROM " + lostRows);
    assertQueryFails(database, view, "XX001");
    try (Sink other = ServerExtension.createEagerFactory(database, NO_LIMIT).openSink(SPEC)) {
      assertThatThrownBy(() -> other.readOutput(1, SPEC.listPartitions(), Sink.Output.FINAL_ROWS))
          .hasMessageContaining("are missing");
    }
    waitForSinkFailure("are missing");
    assertEmptiedWhenReopened();
  }

  @ParameterizedTest
  @ValueSource(strings = {"totals", "status", "rejects"})
  void repairsARestoreThatAUsersViewKeptFromDroppingTheTables(String view) throws Exception {
    String digestQuery =
        """
        SELECT sum(hashtext(definition)) FROM (
          SELECT indexdef FROM pg_indexes WHERE schemaname = current_schema()
          UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger) objects (definition)
        """;
    long expectedDigest = runSql(database, digestQuery);
    dumpSchema();
    runSql(database, "CREATE VIEW invoices AS SELECT * FROM " + view);
    driver.publishBatches(1);
    driver.close();
    assertThatThrownBy(() -> server.runClient("pg_restore", "--clean", "backup"))
        .hasMessageContaining("other objects depend on it");
    assertQueryFails(database, "invoices", "55000");

    assertEmptiedWhenReopened();
    assertThat(runSql(database, digestQuery)).isEqualTo(expectedDigest);
    QueryableSink sink = (QueryableSink) driver.getSink();
    WriteToken token = sink.loadState().token();
    sink.commitPartitions(
        token,
        SPEC.listPartitions().stream().map(partition -> driver.getCommit(partition, 1)).toList());
    sink.publishBatch(token, 1, -1, SinkDriver.createManifest(1));
    sink.setConfirmed(token, true);
    assertThat(runSql(database, "SELECT count(*) FROM invoices")).isPositive();
  }

  @Test
  void findsADamagedRejectThatNobodyReadsAfterARestore() throws Exception {
    runSql(database, "UPDATE reject_chunks SET f2[1] = f2[1] # 1");
    dumpSchema();
    server.runClient("pg_restore", "--clean", "--single-transaction", "backup");
    driver.reopenSink();
    driver.confirmSink();
    assertQueryFails(database, "rejects", "XX001");
    waitForSinkFailure("fails its checksum");
    assertEmptiedWhenReopened();
  }

  @Test
  void failsAuditQueriesUntilEarlierBatchesAreRestored() throws Exception {
    List<SortedMap<Integer, PackedRows>> rejects = List.of(listRejects(1), listRejects(2));
    List<Long> expectedDigests = digestAuditViews();
    QueryableSink sink = reseedAtBatch(2);
    assertThat(readVisibleBatch()).isEqualTo(2);
    assertThat(sink.restoreAudit(1, SinkDriver.createManifest(1), rejects.get(0)))
        .as("out of order")
        .isEqualTo(2);
    for (int batch = 2; batch > 0; batch--) {
      for (String view : List.of("rejects", "manifests", "manifest_runs")) {
        assertQueryFails(database, view, "55000");
      }
      assertThat(sink.restoreAudit(batch, SinkDriver.createManifest(batch), rejects.get(batch - 1)))
          .isEqualTo(batch - 1);
      driver.publishBatches(1);
      driver.compactStorage(new Retention(3, 3, 3, 0));
    }
    assertThat(digestAuditViews()).isEqualTo(expectedDigests).doesNotContain(0L);
    assertThat(
            runSql(
                database,
                "SELECT sum(byte_count) - max(end_offset) + min(end_offset - byte_count) FROM audit_log"))
        .isZero();
  }

  @Test
  void keepsRejectsBeyondTheManifestsUntilTheyAreReleased() throws Exception {
    SortedMap<Integer, PackedRows> rejects = listRejects(1);
    String countQuery = "SELECT count(*) FROM rejects WHERE _batch = 1";
    long expectedCount = runSql(database, countQuery);
    QueryableSink sink = reseedAtBatch(9);
    sink.keepRejects(7, new TreeMap<>(Map.of(1L, rejects)));
    sink.endAuditRestore(9);

    sink.keepRejects(8, new TreeMap<>(Map.of(1L, rejects)));
    sink.releaseRejects(8);
    assertThat(runSql(database, countQuery)).isPositive().isEqualTo(expectedCount);
    sink.releaseRejects(9);
    assertThat(runSql(database, countQuery)).isZero();
  }

  @Test
  void endsTheAuditRestoreAtTheRetentionLimitOrAtAnExpiredBatch() throws Exception {
    reseedAtBatch(9).endAuditRestore(9);
    assertThat(runSql(database, "SELECT count(*) FROM manifests")).isZero();

    reseedAtBatch(9);
    try (QueryableSink small =
        (QueryableSink) ServerExtension.createEagerFactory(database, 300).openSink(SPEC)) {
      for (long batch = small.getMissingAuditBatch(); batch > 0; ) {
        batch = small.restoreAudit(batch, SinkDriver.createManifest(batch), new TreeMap<>());
      }
    }
    assertThat(runSql(database, "SELECT min(batch) FROM manifests")).isEqualTo(8);
  }

  private QueryableSink reseedAtBatch(long batch) throws IOException {
    driver.discardCommits(true);
    for (int partition : SPEC.listPartitions()) {
      driver.seedPartition(partition, batch - partition % 2);
    }
    driver.publishBatch(batch);
    return (QueryableSink) driver.getSink();
  }

  private SortedMap<Integer, PackedRows> listRejects(long batch) {
    SortedMap<Integer, PackedRows> rejects = new TreeMap<>();
    SPEC.listPartitions()
        .forEach(partition -> rejects.put(partition, driver.getCommit(partition, batch).rejects()));
    return rejects;
  }

  private List<Long> digestAuditViews() throws IOException, SQLException {
    List<Long> digests = new ArrayList<>();
    for (String rows :
        List.of(
            "rejects r WHERE _batch", "manifests r WHERE batch", "manifest_runs r WHERE batch")) {
      digests.add(runSql(database, "SELECT sum(hashtext(r::text)) FROM " + rows + " <= 2"));
    }
    return digests;
  }

  private void assertEmptiedWhenReopened() throws Exception {
    driver.reopenSink();
    assertThat(driver.getSink().loadState().publishedBatch()).isZero();
    assertThat(driver.getSink().loadState().heads()).hasSize(4);
    assertThat(runSql(database, "SELECT count(*) FROM total_chunks")).isZero();
    assertUnconfirmed(database);
  }

  private void waitForSinkFailure(String message) {
    waitForSinkFailure(KEEP_ALL, message);
  }

  private void waitForSinkFailure(Retention retention, String message) {
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> driver.compactStorage(retention))
                    .hasMessageContaining(message));
  }

  private Database selectDatabase(String name) {
    return new Database(
        new DatabaseUrl(database.url().text().replace("/postgres?", "/" + name + "?")),
        database.passwordFile());
  }

  private void dumpSchema() throws IOException {
    server.runClient(
        "pg_dump",
        "--format=custom",
        "--file=backup",
        "--schema=" + database.url().getSchemaName());
  }

  private long readVisibleBatch() throws IOException, SQLException {
    return runSql(database, "SELECT visible_batch FROM status");
  }

  private static void assertUnconfirmed(Database target) {
    for (String source :
        List.of(
            "totals",
            "find_totals(1)",
            "changes",
            "rejects",
            "manifests",
            "manifest_runs",
            "status")) {
      assertQueryFails(target, source, "55000");
    }
  }

  private static void assertQueryFails(Database target, String source, String sqlState) {
    assertThatThrownBy(
            () -> runSql(target, "SELECT count(*), min(r::text) FROM " + source + " r"), source)
        .hasFieldOrPropertyWithValue("SQLState", sqlState);
  }
}
