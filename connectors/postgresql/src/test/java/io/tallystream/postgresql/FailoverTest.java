package io.tallystream.postgresql;

import static io.tallystream.postgresql.ServerExtension.replacePorts;
import static io.tallystream.postgresql.ServerExtension.runSql;
import static io.tallystream.postgresql.ServerExtension.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.conformance.SinkDriver;
import io.tallystream.conformance.TestRows;
import io.tallystream.postgresql.testing.TemporaryServer;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A standby is promoted, and the former primary keeps running. */
@Timeout(300)
class FailoverTest {
  @RegisterExtension static final ServerExtension SERVER = new ServerExtension();

  private static final SinkSpec SPEC = new SinkSpec("failover", 0, 1, 4, TestRows.SIMPLE_SCHEMAS);

  private final TemporaryServer server = SERVER.getServer();
  private final Database database = server.getDatabase().withNewSchema();

  @Test
  void movesToThePromotedServerOnceTheFormerPrimaryFailsQueries() throws Exception {
    try (SinkDriver creator = openDriver(database)) {
      creator.confirmSink();
    }
    try (TemporaryServer standby = server.createStandby();
        SinkDriver driver =
            openDriver(replacePorts(database, server.getPort(), standby.getPort()))) {
      driver.confirmSink();
      standby.runClient("psql", "--command=SELECT pg_promote()");
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThatThrownBy(driver::confirmSink)
                      .hasMessageContaining("timeline=1 was replaced"));

      driver.reopenSink();
      assertUnconfirmed();
      driver.publishBatches(1);
      driver.confirmSink();
      renewUntilVisible(driver, replacePorts(database, standby.getPort()));
      assertThat(runSql(database, "SELECT published_batch FROM shards")).isZero();
    }
  }

  @Test
  void needsRenewalsOnlyOnceTheServerHasAStandby() throws Exception {
    try (SinkDriver driver = openDriver(database)) {
      driver.publishBatches(1);
      driver.confirmSink();
      assertThat(runSql(database, "SELECT count(*) FROM shards WHERE isfinite(lease_end_time)"))
          .isZero();

      runSql(database, "SELECT pg_create_physical_replication_slot('standby')");
      driver.confirmSink();
      runSql(database, "SELECT pg_drop_replication_slot('standby')");
      waitUpToTimeout().untilAsserted(this::assertUnconfirmed);
      renewUntilVisible(driver, database);
    }
  }

  /** A standby that restores archived WAL never connects to its primary. */
  @Test
  void needsRenewalsOnAServerThatArchivesItsWal() throws Exception {
    try (TemporaryServer archivingServer =
            TemporaryServer.createServer("archive_mode=on", "archive_command=true");
        SinkDriver driver = openDriver(archivingServer.getDatabase())) {
      Database archivedDatabase = archivingServer.getDatabase();
      driver.publishBatches(1);
      driver.confirmSink();

      waitUpToTimeout().untilAsserted(() -> assertUnconfirmed(archivedDatabase));
      renewUntilVisible(driver, archivedDatabase);
    }
  }

  /** Expected to fail; see "Known issues" in README.md. */
  @Test
  void failsQueriesOnAPrimaryWhoseStandbyTheLedgerNeverSaw() throws Exception {
    checkServerAfterItsCopyAdvanced(/* paused= */ false);
  }

  /** Expected to fail. The paused server is the snapshot, and its copy the machine that ran on. */
  @Test
  void failsQueriesOnAServerThatResumesFromASnapshot() throws Exception {
    checkServerAfterItsCopyAdvanced(/* paused= */ true);
  }

  private void checkServerAfterItsCopyAdvanced(boolean paused) throws Exception {
    try (SinkDriver creator = openDriver(database)) {
      creator.confirmSink();
    }
    try (TemporaryServer standby = server.createStandby()) {
      server.setPaused(paused);
      standby.runClient("psql", "--command=SELECT pg_promote()");
      Database promoted = replacePorts(database, standby.getPort());
      try (SinkDriver driver = openDriver(promoted)) {
        driver.publishBatches(1);
        driver.confirmSink();
        renewUntilVisible(driver, promoted);
        assertThat(driver.getPublishedBatch()).isOne();
      }
    } finally {
      server.setPaused(false);
    }
    try {
      assertThat(runSql(database, "SELECT visible_batch FROM status")).isZero();
      abort("failed as expected: the former primary serves visible_batch=0");
    } catch (SQLException refusal) {
      assertThat(refusal.getSQLState()).isEqualTo("55000");
    }
  }

  private void assertUnconfirmed() {
    assertUnconfirmed(database);
  }

  private static void assertUnconfirmed(Database target) {
    assertThatThrownBy(() -> runSql(target, "SELECT count(*) FROM totals"))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
  }

  private static void renewUntilVisible(SinkDriver driver, Database target) {
    waitUpToTimeout()
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(
            () -> {
              ((QueryableSink) driver.getSink()).renewConfirmation(driver.getToken());
              return runSql(target, "SELECT visible_batch FROM status")
                  == driver.getPublishedBatch();
            });
  }

  private static SinkDriver openDriver(Database target) throws IOException {
    return new SinkDriver(ServerExtension.createEagerFactory(target, 0), SPEC, 1);
  }
}
