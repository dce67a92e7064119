package io.tallystream.postgresql;

import static io.tallystream.postgresql.ServerExtension.addParameters;
import static io.tallystream.postgresql.ServerExtension.replacePorts;
import static io.tallystream.postgresql.ServerExtension.runSql;
import static io.tallystream.postgresql.ServerExtension.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.conformance.SinkDriver;
import io.tallystream.conformance.TestRows;
import io.tallystream.postgresql.testing.TemporaryServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Silent servers and clients, poolers, and server settings that affect connections. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionFaultsTest {
  @RegisterExtension static final ServerExtension SERVER = new ServerExtension();

  private static final SinkSpec SPEC = new SinkSpec("faults", 0, 1, 4, TestRows.SIMPLE_SCHEMAS);
  private static final Path PGBOUNCER = Path.of("/usr/sbin/pgbouncer");

  private final TemporaryServer server = SERVER.getServer();
  private final Database database = server.getDatabase().withNewSchema();

  /** With {@code socketTimeout=0}, only the watchdog's probe can end the write. */
  @ParameterizedTest
  @CsvSource({"0, attempt failed|timed out|I/O error", "2, read no data"})
  void endsATlsWriteToASilentServer(int socketTimeout, String reason) throws Exception {
    server.enableTls();
    Database secured = addParameters(database, "sslmode=require&socketTimeout=" + socketTimeout);
    CopyBuffer rows = new CopyBuffer(0).startRow(1).addBytes(ByteSlice.wrap(new byte[64 << 20]));
    try (ConnectionPool pool = new ConnectionPool(secured);
        ParallelTasks tasks = new ParallelTasks()) {
      Future<?> write =
          tasks.startTask(
              () ->
                  pool.runWrite(
                      session -> {
                        // The backend starts the COPY, and then reads nothing.
                        session.executeScript(
                            """
                            CREATE TEMPORARY TABLE sink (bytes bytea);
                            CREATE FUNCTION pg_temp.sleep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); END';
                            CREATE TRIGGER sleep BEFORE INSERT ON sink EXECUTE FUNCTION pg_temp.sleep()
                            """);
                        session.copyRows("sink", rows);
                        return true;
                      }));
      waitUpToTimeout()
          .until(
              () ->
                  runSql(
                          database,
                          "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                      == 1);
      server.setPaused(socketTimeout == 0);
      assertThatThrownBy(pool::runWatchdog)
          .isInstanceOf(IOException.class)
          .hasMessageFindingMatch(reason);
      assertThatThrownBy(write::get).hasCauseInstanceOf(IOException.class);
    } finally {
      server.setPaused(false);
    }
  }

  @Test
  void terminatesAnEarlierSinkThatIsSilentInsideCopy() throws Exception {
    try (SinkDriver driver = openDriver(addParameters(database, "socketTimeout=2"));
        ConnectionPool earlier = new ConnectionPool(database, 0, instanceId -> {})) {
      assertThatThrownBy(
              () ->
                  earlier.runWrite(
                      session -> {
                        ShardRow.readRow(session, SPEC, ShardRow.Lock.SHARED);
                        session.startCopy("commits");
                        assertThatThrownBy(driver::raiseEpoch).hasMessageContaining("lock timeout");
                        waitUpToTimeout()
                            .ignoreExceptions()
                            .untilAsserted(
                                () -> {
                                  driver.reopenSink();
                                  driver.checkState();
                                });
                        throw new IOException("the earlier sink resumes");
                      }))
          .hasMessage("the earlier sink resumes");
      driver.publishBatches(1);
      assertThat(runSql(database, "SELECT count(*) FROM pg_locks WHERE NOT granted")).isZero();
    }
  }

  @Test
  void replacesIdleConnectionsThatWereClosed() throws Exception {
    try (ConnectionPool pool = new ConnectionPool(database)) {
      long pid = pool.runRead(session -> session.findLong("SELECT pg_backend_pid()")).orElseThrow();
      runSql(database, "SELECT pg_terminate_backend(%s, 60000)".formatted(pid));
      assertThat(pool.<Long>runRead(session -> session.executeScript("SELECT 7"))).isEqualTo(7);
    }
  }

  @Test
  void sharesItsConnectionsWhenTheServerRefusesMore() throws Exception {
    String password = Files.readString(database.passwordFile()).strip();
    runSql(
        database, "CREATE ROLE single LOGIN CONNECTION LIMIT 1 PASSWORD '%s'".formatted(password));
    try (ConnectionPool pool = new ConnectionPool(addParameters(database, "user=single"));
        ParallelTasks tasks = new ParallelTasks()) {
      long pid = pool.runRead(session -> session.executeScript("SELECT pg_backend_pid()"));
      Future<Long> first =
          tasks.startTask(
              () ->
                  pool.runRead(
                      session -> session.executeScript("SELECT pg_backend_pid(), pg_sleep(1)")));
      long second =
          pool.runRead(session -> session.executeScript("SELECT pg_backend_pid(), pg_sleep(1)"));
      assertThat(List.of(first.get(), second)).containsOnly(pid);
    }
  }

  @Test
  void commitsSynchronouslyAfterAReload() throws Exception {
    String query = "SELECT count(*) WHERE current_setting('synchronous_commit') = 'on'";
    try (ConnectionPool pool = new ConnectionPool(database)) {
      pool.runWrite(session -> true);
      server.runClient(
          "psql",
          "-c",
          "ALTER SYSTEM SET synchronous_commit = off",
          "-c",
          "ALTER SYSTEM SET work_mem = '5MB'",
          "-c",
          "SELECT pg_reload_conf()");
      waitUpToTimeout()
          .until(
              () ->
                  pool.runWrite(
                          session ->
                              session.executeScript(
                                  "SELECT count(*) WHERE current_setting('work_mem') = '5MB'"))
                      == 1);
      assertThat(pool.<Long>runWrite(session -> session.executeScript(query))).isOne();
    }
  }

  @Test
  void keepsTwoLedgersApartOnOneConnectionOfATransactionPooler(@TempDir Path directory)
      throws Exception {
    assumeTrue(Files.exists(PGBOUNCER), "the package pgbouncer is not installed");
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Path configuration =
        Files.writeString(
            directory.resolve("pgbouncer.ini"),
            """
            [databases]
            postgres = host=127.0.0.1 port=%s user=tally password=%s
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %s
            unix_socket_dir =
            auth_type = any
            pool_mode = transaction
            default_pool_size = 1
            %s
            """
                .formatted(
                    server.getPort(),
                    Files.readString(database.passwordFile()).strip(),
                    port,
                    System.getProperty("user.name").equals("root") ? "user = nobody" : ""));
    Process pooler =
        new ProcessBuilder(PGBOUNCER.toString(), configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("pgbouncer.log").toFile())
            .start();
    try {
      Database pooled = replacePorts(database, port);
      waitUpToTimeout().ignoreExceptions().until(() -> runSql(pooled, "SELECT 1") == 1);
      try (SinkDriver first = openDriver(pooled);
          SinkDriver second = openDriver(pooled.withNewSchema())) {
        for (int round = 0; round < 3; round++) {
          first.publishBatches(1);
          second.publishBatches(2);
        }
        first.checkState();
        second.checkState();
      }
      assertThat(runSql(database, "SELECT published_batch FROM shards")).isEqualTo(3);
      assertThat(
              runSql(
                  pooled,
                  "SELECT count(*) FROM pg_settings WHERE name IN ('search_path', 'enable_seqscan') AND source = 'session'"))
          .isZero();
    } finally {
      pooler.destroyForcibly().waitFor();
    }
  }

  @Test
  void escapesOnlyTheStringsThatTheDatabasesEncodingLacks() throws Exception {
    server.runClient("psql", "--command=CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0");
    Database latin =
        new Database(
            new DatabaseUrl(database.url().text().replace("/postgres?", "/latin?")),
            database.passwordFile());
    openDriver(latin).close();
    try (Connection connection = latin.openConnection()) {
      assertThat(
              new Session(connection)
                  .queryRows(
                      row -> row.getString(1),
                      "SELECT decode_string(b) FROM unnest(ARRAY['\\xc3a9', '\\xe282ac', '\\x00']::bytea[]) b"))
          .containsExactly("é", "\\342\\202\\254", "\\000");
    }
  }

  /** Only parses the URLs. */
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1/db, false",
    "localhost:1/db, false",
    "db.invalid/db, true",
    "db.invalid/db?sslmode=require, true",
    "db.invalid/db?sslmode=verify-full, false"
  })
  void recognizesAnUnverifiedRemoteServer(String address, boolean expected) {
    assertThat(new DatabaseUrl("jdbc:postgresql://" + address).isUnverifiedRemote())
        .isEqualTo(expected);
  }

  private static SinkDriver openDriver(Database target) throws IOException {
    return new SinkDriver(ServerExtension.createEagerFactory(target, 0), SPEC, 1);
  }
}
