package io.tallystream.postgresql;

import static io.tallystream.postgresql.ServerExtension.replacePorts;
import static io.tallystream.postgresql.ServerExtension.runSql;
import static io.tallystream.postgresql.ServerExtension.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.conformance.SinkDriver;
import io.tallystream.conformance.TestRows;
import io.tallystream.postgresql.testing.TemporaryServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
  void movesToTheFirstListedOfTwoPrimariesWithEqualTimelines() throws Exception {
    try (TemporaryServer first = server.createStandby();
        TemporaryServer second = server.createStandby()) {
      second.runClient("psql", "--command=SELECT pg_promote()");
      try (SinkDriver driver =
          openDriver(replacePorts(database, first.getPort(), second.getPort()))) {
        first.runClient("psql", "--command=SELECT pg_promote()");
        waitUpToTimeout()
            .untilAsserted(
                () ->
                    assertThatThrownBy(driver::confirmSink)
                        .hasMessageContaining("timeline=2 was replaced"));

        driver.reopenSink();
        assertThat(runSql(replacePorts(database, first.getPort()), "SELECT count(*) FROM shards"))
            .isOne();
      }
    }
  }

  @Test
  void needsRenewalsOnASingleServer() throws Exception {
    try (SinkDriver driver = openDriver(database)) {
      driver.publishBatches(1);
      driver.confirmSink();

      waitUpToTimeout().untilAsserted(this::assertUnconfirmed);
      renewUntilVisible(driver, database);
    }
  }

  @Test
  void erasesAnExpiredLeaseAfterItsSinkIsClosed() throws Exception {
    try (SinkDriver driver = openDriver(database)) {
      driver.confirmSink();
      waitUpToTimeout()
          .until(
              () -> {
                driver.confirmSink();
                return runSql(
                        database,
                        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = hashtext(current_schema())::oid AND objid = (-2)::oid")
                    > 0;
              });
    }

    waitUpToTimeout()
        .until(
            () ->
                runSql(database, "SELECT count(*) FROM shards WHERE isfinite(lease_end_time)")
                    == 0);
  }

  @Test
  void leaseExpiresInAnOpenTransactionUnlessThatHasOneSnapshot() throws Exception {
    try (SinkDriver driver = openDriver(database);
        Connection readCommitted = database.openConnection();
        Connection repeatableRead = database.openConnection()) {
      repeatableRead.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      driver.publishBatches(1);
      driver.confirmSink();
      for (Connection reader : List.of(readCommitted, repeatableRead)) {
        reader.setAutoCommit(false);
        assertThat(readVisibleBatch(reader)).isOne();
      }

      waitUpToTimeout().untilAsserted(this::assertUnconfirmed);

      assertThatThrownBy(() -> readVisibleBatch(readCommitted))
          .hasFieldOrPropertyWithValue("SQLState", "55000");
      assertThat(readVisibleBatch(repeatableRead)).isOne();
    }
  }

  @Test
  void failsQueriesOnAPrimaryWhoseStandbyTheLedgerNeverSaw() throws Exception {
    checkServerAfterItsCopyAdvanced(/* paused= */ false);
  }

  /** The paused server is a snapshot with a correct clock, and its copy the machine that ran on. */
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
    assertUnconfirmed();
  }

  private static long readVisibleBatch(Connection connection) throws SQLException {
    return new Session(connection).executeScript("SELECT visible_batch FROM status");
  }

  private void assertUnconfirmed() {
    assertThatThrownBy(() -> runSql(database, "SELECT count(*) FROM totals"))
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
    return new SinkDriver(
        ServerExtension.createEagerFactory(target, 0, PostgresOptions.Lease.DEFAULT), SPEC, 1);
  }
}
