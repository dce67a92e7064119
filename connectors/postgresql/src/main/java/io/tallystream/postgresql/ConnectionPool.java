package io.tallystream.postgresql;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs transactions on a bounded number of reused connections. Thread-safe. */
final class ConnectionPool implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);

  /** Writes and merges are bounded by their thread counts. */
  private static final int MAX_CONCURRENT_READS = 8;

  interface Transaction<T> {
    T runStatements(Session session) throws SQLException, IOException;
  }

  private final Database database;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS, true);
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
  private final Set<Connection> openConnections = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  ConnectionPool(Database database) {
    this.database = database;
  }

  /** Runs a transaction in which each statement sees all that was committed before it started. */
  <T> T runWrite(Transaction<T> transaction) throws IOException {
    return useConnection(transaction, false);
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

  /** Runs a statement that is not allowed inside a transaction block, without a timeout. */
  void runMaintenance(String sql) throws IOException {
    useConnection(session -> session.executeUpdate(sql), true);
  }

  /** Also aborts running transactions. */
  @Override
  public void close() {
    closed = true;
    openConnections.forEach(this::abortConnection);
  }

  private <T> T useConnection(Transaction<T> transaction, boolean maintenance) throws IOException {
    Connection connection = idleConnections.pollFirst();
    if (connection == null) {
      connection = database.openConnection();
      openConnections.add(connection);
    }
    boolean reusable = false;
    try {
      if (closed) {
        throw new IOException("the sink is closed");
      }
      int timeoutMillis = connection.getNetworkTimeout();
      connection.setNetworkTimeout(Runnable::run, maintenance ? 0 : timeoutMillis);
      connection.setAutoCommit(maintenance);
      T result = transaction.runStatements(new Session(connection));
      if (!maintenance) {
        connection.commit();
      }
      connection.setNetworkTimeout(Runnable::run, timeoutMillis);
      reusable = true;
      return result;
    } catch (SQLException failure) {
      throw new IOException(
          "PostgreSQL failed with SQLSTATE %s: %s"
              .formatted(failure.getSQLState(), failure.getMessage()),
          failure);
    } finally {
      if (reusable) {
        idleConnections.addFirst(connection);
      } else {
        abortConnection(connection);
      }
    }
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
