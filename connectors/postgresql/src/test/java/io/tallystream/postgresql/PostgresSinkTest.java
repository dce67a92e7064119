package io.tallystream.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.conformance.SinkDriver;
import io.tallystream.conformance.TestRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is particular to PostgreSQL: logins, server failures and table growth. */
@Timeout(300)
class PostgresSinkTest {
  @RegisterExtension static final ServerExtension SERVER = new ServerExtension();

  private static final SinkSpec SPEC = new SinkSpec("sink", 0, 1, 4, TestRows.SIMPLE_SCHEMAS);

  private final Database database = SERVER.getServer().getDatabase().withNewSchema();

  @Test
  void keepsAcknowledgedWritesWhenTheServerIsKilled() throws Exception {
    try (SinkDriver driver = openDriver(database)) {
      driver.publishBatches(3);
      driver.commitThrough(5, List.of(2));
      SERVER.getServer().killServer();
      assertThatThrownBy(() -> driver.publishBatches(1)).isInstanceOf(IOException.class);
      assertThatThrownBy(driver::reopenSink).isInstanceOf(IOException.class);
      SERVER.getServer().startServer();
      driver.reopenSink();
      driver.checkState();
      driver.publishBatches(2);
      driver.checkState();
    }
  }

  @Test
  void timesOutOnAPausedServerAndLoadsTheOutcomeAfterwards() throws Exception {
    Database shortTimeout =
        new Database(new DatabaseUrl(database.url() + "&socketTimeout=5"), database.passwordFile());
    try (SinkDriver driver = openDriver(shortTimeout)) {
      driver.publishBatches(1);
      SERVER.getServer().setPaused(true);
      try {
        assertThatThrownBy(() -> driver.publishBatches(1)).isInstanceOf(IOException.class);
      } finally {
        SERVER.getServer().setPaused(false);
      }
      driver.reopenSink();
      driver.checkState();
    }
  }

  @Test
  void refusesToPublishABatchWhoseCommitTheServerLost() throws Exception {
    try (SinkDriver driver = openDriver(database);
        Connection connection = database.openConnection()) {
      driver.commitThrough(1, SPEC.listPartitions());
      new Session(connection).executeUpdate("DELETE FROM commits WHERE partition = 2");
      assertThatThrownBy(() -> driver.publishBatch(1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("3 complete partitions");
    }
  }

  @Test
  void spreadsLargeGroupsOverConnections() throws Exception {
    Schema schema = SPEC.schemas().outputSchema();
    try (SinkDriver driver = openDriver(database);
        Connection connection = database.openConnection()) {
      List<Commit> commits = new ArrayList<>();
      for (long batch = 1; batch <= 2; batch++) {
        long total = batch;
        PackedRows rows =
            TestRows.packRows(
                schema,
                LongStream.range(0, 2000).mapToObj(key -> List.<Object>of(key, total)).toList());
        for (int partition : SPEC.listPartitions()) {
          commits.add(
              new Commit(
                  driver.createCommit(partition, batch).summary(),
                  rows,
                  PackedRows.EMPTY,
                  PackedRows.EMPTY));
        }
      }
      driver.writeCommits(commits);
      Session session = new Session(connection);
      assertThat(session.findLong("SELECT count(DISTINCT xmin::text) FROM commits")).contains(2L);
      assertThat(session.findLong("SELECT count(DISTINCT (partition, xmin::text)) FROM commits"))
          .contains(4L);
      driver.publishBatches(2);
      driver.checkState();
    }
  }

  @Test
  void sendsALargeGroupInStatementsOfBoundedSize() throws Exception {
    PackedRows rows =
        TestRows.packRows(
            SPEC.schemas().outputSchema(),
            LongStream.range(0, 50_000).mapToObj(key -> List.<Object>of(key, 0L)).toList());
    try (SinkDriver driver = openDriver(database)) {
      driver.writeCommits(
          LongStream.rangeClosed(1, 10)
              .mapToObj(
                  batch ->
                      new Commit(
                          driver.createCommit(0, batch).summary(),
                          rows,
                          PackedRows.EMPTY,
                          PackedRows.EMPTY))
              .toList());
    }
    String statements =
        " FROM (SELECT sum(row_count) AS row_count FROM total_chunks GROUP BY cmin::text) statements";
    assertThat(ServerExtension.runSql(database, "SELECT sum(row_count)" + statements))
        .isEqualTo(500_000);
    assertThat(ServerExtension.runSql(database, "SELECT max(row_count)" + statements))
        .isLessThanOrEqualTo(200_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"conservative", "always"})
  void ignoresAutosaveInTheUrl(String mode) throws Exception {
    try (SinkDriver driver =
        openDriver(ServerExtension.addParameters(database, "autosave=" + mode))) {
      driver.publishBatches(1);
      driver.checkState();
    }
  }

  @Test
  void keepsABoundedNumberOfRows() throws Exception {
    try (SinkDriver driver = openDriver(database);
        Connection connection = database.openConnection()) {
      driver.publishBatches(100);
      driver.compactStorage(new Retention(100, 100, 100, 0));
      ((QueryableSink) driver.getSink()).releaseRejects(101);
      for (String table :
          List.of("total_chunks", "reject_chunks", "commits", "history_log", "audit_log")) {
        assertThat(new Session(connection).findLong("SELECT count(*) FROM " + table).orElseThrow())
            .as(table)
            .isLessThanOrEqualTo(3 * 4);
      }
      driver.checkState();
    }
  }

  @Test
  void commitsSynchronouslyEvenIfTheDefaultIsOff() throws Exception {
    Database asynchronous =
        new Database(
            new DatabaseUrl(database.url() + "&options=-c%20synchronous_commit=off"),
            database.passwordFile());
    try (Connection connection = asynchronous.openConnection()) {
      assertThat(
              new Session(connection).queryRows(row -> row.getString(1), "SHOW synchronous_commit"))
          .containsExactly("on");
    }
  }

  @Test
  void needsNoRightBeyondOwningItsSchema(@TempDir Path directory) throws Exception {
    try (Connection connection = database.openConnection()) {
      new Session(connection)
          .executeScript(
              "CREATE ROLE limited LOGIN PASSWORD 'pass word'; CREATE SCHEMA limited AUTHORIZATION limited");
    }
    Path passwordFile = Files.writeString(directory.resolve("password"), "pass word\r\n");
    Database limited =
        new Database(
            new DatabaseUrl(database.url() + "&user=limited").withSchema("limited"), passwordFile);
    limited.checkUnused();
    try (SinkDriver driver = openDriver(limited)) {
      driver.publishBatches(1);
      driver.checkState();
    }
    assertThatThrownBy(limited::checkUnused).hasMessageContaining("holds another cluster's ledger");
  }

  @Test
  void reportsAWrongPasswordWithoutRepeatingIt(@TempDir Path directory) throws Exception {
    Database wrong =
        new Database(database.url(), Files.writeString(directory.resolve("password"), "hunter2"));
    assertThatThrownBy(wrong::checkUnused)
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://127.0.0.1/db?user=a&password=hunter2",
        "jdbc:postgresql://127.0.0.1/db?sslPassword=hunter2",
        "jdbc:postgresql://a:hunter2@127.0.0.1/db",
        "postgresql://127.0.0.1/hunter2",
        "jdbc:postgresql://127.0.0.1/db?currentSchema=a%22b"
      })
  void refusesAUrlWithoutRepeatingIt(String url) {
    assertThatThrownBy(() -> new DatabaseUrl(url))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("hunter2");
  }

  private static SinkDriver openDriver(Database target) throws IOException {
    return new SinkDriver(ServerExtension.createEagerFactory(target, 0), SPEC, 1);
  }
}
