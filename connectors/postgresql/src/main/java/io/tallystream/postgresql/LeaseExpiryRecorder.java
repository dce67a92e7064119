package io.tallystream.postgresql;

import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a statement running that erases a shard's lease once it has expired, so that a clock that
 * is set back cannot enter the lease again. The statement runs on the server, and outlasts this
 * process and its connection. Thread-safe.
 */
final class LeaseExpiryRecorder implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseExpiryRecorder.class);
  private static final long RETRY_DELAY_MILLIS = 5_000;

  /** A former primary's commit must not wait for a standby that was promoted. */
  private static final String SETTINGS =
      "SET client_connection_check_interval = 0; SET synchronous_commit = local;"
          + " SET default_transaction_isolation = 'read committed'";

  /**
   * It replaces the shard's earlier statement, which an advisory lock marks. Each commit releases
   * the snapshot and the table's lock. The negative keys differ from those of {@link
   * ConnectionPool}.
   */
  private static final String RECORD_EXPIRY =
      """
      DO $$
      BEGIN
        PERFORM pg_advisory_lock_shared(hashtext(current_schema()), -2 - %1$s);
        PERFORM pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE locktype = 'advisory' AND classid = hashtext(current_schema())::oid AND objid = (-2 - %1$s)::oid AND objsubid = 2
          AND datname = current_database() AND usename = session_user AND pid <> pg_backend_pid();
        LOOP
          UPDATE shards SET lease_end_time = '-infinity' WHERE shard = %1$s AND lease_end_time <= clock_timestamp();
          EXIT WHEN FOUND OR NOT EXISTS (SELECT FROM shards WHERE shard = %1$s);
          COMMIT;
          PERFORM pg_sleep(0.25);
        END LOOP;
      END $$
      """;

  private final Database database;
  private final int shard;
  private final ParallelTasks tasks;
  private Future<?> statement = CompletableFuture.completedFuture(true);
  private @Nullable ServerConnection connection;
  private boolean disabled;

  LeaseExpiryRecorder(Database database, int shard, ParallelTasks tasks) {
    this.database = database;
    this.shard = shard;
    this.tasks = tasks;
  }

  /** Call it after each extension of the lease. */
  synchronized void startIfEnded() {
    if (!disabled && statement.isDone()) {
      statement = tasks.startTask(this::runStatement);
    }
  }

  /** Closes the connection. The statement continues until the lease expires or it is replaced. */
  @Override
  public synchronized void close() {
    disabled = true;
    if (connection != null) {
      connection.abortConnection();
    }
  }

  private boolean runStatement() throws InterruptedException {
    ServerConnection server;
    try {
      server = database.openServerConnection();
    } catch (IOException failure) {
      LOGGER.debug("Cannot connect to record the lease's expiry of shard={}", shard, failure);
      Thread.sleep(RETRY_DELAY_MILLIS);
      return false;
    }
    try {
      if (adoptConnection(server)) {
        Session session = new Session(server.getConnection());
        session.executeScript(SETTINGS);
        session.executeScript(RECORD_EXPIRY.formatted(shard));
      }
      return true;
    } catch (SQLException failure) {
      // While the lease is renewed, socketTimeout ends each wait.
      LOGGER.debug("Stopped waiting for the lease's expiry of shard={}", shard, failure);
      return false;
    } finally {
      server.abortConnection();
    }
  }

  /** A pooler would pass the session's settings and lock on to other clients. */
  private synchronized boolean adoptConnection(ServerConnection server) {
    connection = server;
    disabled |= server.isPooled();
    return !disabled;
  }
}
