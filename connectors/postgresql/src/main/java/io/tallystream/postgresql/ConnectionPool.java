package io.tallystream.postgresql;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs transactions on a bounded number of reused connections, until one fails. Thread-safe. */
final class ConnectionPool implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);

  /** Writes and merges are bounded by their thread counts. */
  private static final int MAX_CONCURRENT_READS = 8;

  /** For statements whose duration grows with the size of the ledger. */
  private static final int BULK_TIMEOUT_MILLIS = 3_600_000;

  private enum Mode {
    TRANSACTION,
    BULK_TRANSACTION,
    BULK_STATEMENT
  }

  interface Transaction<T> {
    T runStatements(Session session) throws SQLException, IOException;
  }

  private final Database database;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS, true);
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
  private final Set<Connection> openConnections = ConcurrentHashMap.newKeySet();
  private final AtomicReference<String> closeReason = new AtomicReference<>();

  ConnectionPool(Database database) {
    this.database = database;
  }

  /** Runs a transaction in which each statement sees all that was committed before it started. */
  <T> T runWrite(Transaction<T> transaction) throws IOException {
    return useConnection(transaction, Mode.TRANSACTION);
  }

  /** Like {@link #runWrite}, for a transaction that may outlast the usual socket timeout. */
  <T> T runBulkWrite(Transaction<T> transaction) throws IOException {
    return useConnection(transaction, Mode.BULK_TRANSACTION);
  }

  /** Runs a transaction whose statements all see one snapshot. */
  <T> T runRead(Transaction<T> transaction) throws IOException {
    readPermits.acquireUninterruptibly();
    try {
      return runWrite(
          session -> {
            session.executeUpdate("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
            return transaction.runStatements(session);
          });
    } finally {
      readPermits.release();
    }
  }

  /** Runs a statement that is not allowed inside a transaction block. */
  void runMaintenance(String sql) throws IOException {
    useConnection(session -> session.executeUpdate(sql), Mode.BULK_STATEMENT);
  }

  /** Also aborts running transactions. */
  @Override
  public void close() {
    closePool("the sink is closed");
  }

  /**
   * Aborts all connections and returns the first reason. After a failure the shard opens a new
   * sink, but first waits for its other calls, and a socket write to a dead server has no timeout.
   */
  private String closePool(String reason) {
    closeReason.compareAndSet(null, reason);
    openConnections.forEach(this::abortConnection);
    return Objects.requireNonNull(closeReason.get());
  }

  private <T> T useConnection(Transaction<T> transaction, Mode mode) throws IOException {
    Connection connection = acquireConnection();
    boolean reusable = false;
    try {
      if (closeReason.get() != null) {
        throw new IOException(closeReason.get());
      }
      int timeoutMillis = connection.getNetworkTimeout();
      connection.setNetworkTimeout(
          Runnable::run, mode == Mode.TRANSACTION ? timeoutMillis : BULK_TIMEOUT_MILLIS);
      connection.setAutoCommit(mode == Mode.BULK_STATEMENT);
      T result = transaction.runStatements(new Session(connection));
      if (mode != Mode.BULK_STATEMENT) {
        connection.commit();
      }
      connection.setNetworkTimeout(Runnable::run, timeoutMillis);
      reusable = true;
      return result;
    } catch (SQLException failure) {
      String reason =
          "PostgreSQL failed with SQLSTATE %s: %s"
              .formatted(failure.getSQLState(), failure.getMessage());
      throw new IOException(closePool(reason), failure);
    } finally {
      if (reusable) {
        idleConnections.addFirst(connection);
      } else {
        abortConnection(connection);
      }
    }
  }

  private Connection acquireConnection() throws IOException {
    Connection connection = idleConnections.pollFirst();
    if (connection == null) {
      try {
        connection = database.openConnection();
      } catch (IOException failure) {
        throw new IOException(closePool(String.valueOf(failure.getMessage())), failure);
      }
      openConnections.add(connection);
    }
    return connection;
  }

  /** The server rolls back the transaction of a closed connection. */
  private void abortConnection(Connection connection) {
    openConnections.remove(connection);
    try {
      connection.abort(Runnable::run);
    } catch (SQLException failure) {
      LOGGER.debug("Cannot close a connection", failure);
    }
  }
}
