package io.tallystream.postgresql;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one shard's transactions on a bounded number of reused connections, until one fails.
 * Thread-safe.
 */
final class ConnectionPool implements Closeable {
  /** Writes and merges are bounded by their thread counts. */
  private static final int MAX_CONCURRENT_READS = 8;

  /** For statements whose duration grows with the size of the ledger. */
  private static final int BULK_TIMEOUT_MILLIS = 3_600_000;

  private static final long PROBE_INTERVAL_MILLIS = 500;
  private static final String TOO_MANY_CONNECTIONS = "53300";

  /** The SQLSTATEs of corrupt data and of a corrupt index. */
  private static final Set<String> DAMAGE_STATES = Set.of("XX001", "XX002");

  private enum Mode {
    READ,
    WRITE,
    BULK_WRITE,
    BULK_STATEMENT
  }

  interface Transaction<T> {
    T runStatements(Session session) throws SQLException, IOException;
  }

  private final Database database;
  private final int shard;
  private final LongConsumer onDamagedInstance;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS, true);
  private final BlockingDeque<ServerConnection> idleConnections = new LinkedBlockingDeque<>();
  private final Set<ServerConnection> openConnections = ConcurrentHashMap.newKeySet();
  private final AtomicReference<String> closeReason = new AtomicReference<>();

  /** The copy of the data that every transaction must find; 0 until {@link #bindInstance}. */
  private volatile long instanceId;

  /** Creates a pool for work that belongs to no shard. */
  ConnectionPool(Database database) {
    this(database, -1, damagedInstanceId -> {});
  }

  ConnectionPool(Database database, int shard, LongConsumer onDamagedInstance) {
    this.database = database;
    this.shard = shard;
    this.onDamagedInstance = onDamagedInstance;
  }

  /** Makes every later transaction fail after a restart, a failover or a restore. */
  void bindInstance(long id) {
    instanceId = id;
  }

  /** Runs a transaction in which each statement sees all that was committed before it started. */
  <T> T runWrite(Transaction<T> transaction) throws IOException {
    return useConnection(transaction, Mode.WRITE);
  }

  /** Like {@link #runWrite}, for a transaction that may outlast the usual socket timeout. */
  <T> T runBulkWrite(Transaction<T> transaction) throws IOException {
    return useConnection(transaction, Mode.BULK_WRITE);
  }

  /** Runs a transaction whose statements all see one snapshot. */
  <T> T runRead(Transaction<T> transaction) throws IOException {
    readPermits.acquireUninterruptibly();
    try {
      return useConnection(transaction, Mode.READ);
    } finally {
      readPermits.release();
    }
  }

  /** Runs a statement that is not allowed inside a transaction block. It must qualify its names. */
  void runMaintenance(String sql) throws IOException {
    useConnection(session -> session.executeUpdate(sql), Mode.BULK_STATEMENT);
  }

  /**
   * Ends the shard's transactions that an earlier pool left behind. No timeout of the server covers
   * a silent client inside COPY, or a commit that waits for a standby. Each transaction marks
   * itself with a shared advisory lock.
   */
  void terminateAbandonedTransactions() throws IOException {
    runWrite(
        session ->
            session.findLong(
                """
                SELECT count(pg_terminate_backend(pid)) FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE locktype = 'advisory' AND classid = hashtext(?)::oid AND objid = ?::oid AND objsubid = 2
                  AND datname = current_database() AND usename = session_user
                  AND xact_start < now() - interval '2 seconds'
                """,
                database.url().getSchemaName(),
                shard));
  }

  /**
   * Probes the server until the pool is closed, and then throws. A silent or replaced server thus
   * ends all calls within seconds, however long their own timeouts are.
   */
  Void runWatchdog() throws IOException, InterruptedException {
    while (true) {
      Thread.sleep(PROBE_INTERVAL_MILLIS);
      if (openConnections.stream().anyMatch(ServerConnection::hasWriteTimedOut)) {
        closePool("PostgreSQL has read no data for socketTimeout");
      }
      runWrite(session -> true);
    }
  }

  void checkOpen() throws IOException {
    String reason = closeReason.get();
    if (reason != null) {
      throw new IOException(closePool(reason));
    }
  }

  /** Also aborts running transactions. */
  @Override
  public void close() {
    closePool("the sink is closed");
  }

  /**
   * Aborts all connections and returns the first reason. After a failure the shard opens a new
   * sink, but first waits for its other calls.
   */
  String closePool(String reason) {
    closeReason.compareAndSet(null, reason);
    openConnections.forEach(this::abortConnection);
    return Objects.requireNonNull(closeReason.get());
  }

  private IOException closeAfterFailure(SQLException failure) {
    if (DAMAGE_STATES.contains(String.valueOf(failure.getSQLState()))) {
      onDamagedInstance.accept(instanceId);
    }
    String reason =
        "PostgreSQL failed with SQLSTATE %s: %s"
            .formatted(failure.getSQLState(), failure.getMessage());
    return new IOException(closePool(reason), failure);
  }

  private <T> T useConnection(Transaction<T> transaction, Mode mode) throws IOException {
    ServerConnection server = beginTransaction(mode);
    boolean reusable = false;
    try {
      server.setTimeoutMillis(isBulk(mode) ? BULK_TIMEOUT_MILLIS : server.getTimeoutMillis());
      server.getConnection().setAutoCommit(mode == Mode.BULK_STATEMENT);
      T result = transaction.runStatements(new Session(server.getConnection()));
      if (mode != Mode.BULK_STATEMENT) {
        server.getConnection().commit();
      }
      reusable = true;
      return result;
    } catch (SQLException failure) {
      throw closeAfterFailure(failure);
    } finally {
      if (reusable) {
        idleConnections.addFirst(server);
      } else {
        abortConnection(server);
      }
    }
  }

  /** Skips idle connections that the server or a proxy has closed. */
  private ServerConnection beginTransaction(Mode mode) throws IOException {
    long expectedId = instanceId;
    String query =
        "SELECT %s FROM pg_advisory_xact_lock_shared(hashtext('%s'), %s)"
            .formatted(
                expectedId == 0 ? "0" : "get_instance_id()", database.url().getSchemaName(), shard);
    while (true) {
      checkOpen();
      ServerConnection idle = idleConnections.pollFirst();
      ServerConnection server = idle == null ? openOrAwaitConnection() : idle;
      if (server == null) {
        continue;
      }
      try {
        long foundId =
            server.beginTransaction(
                mode == Mode.READ ? "REPEATABLE READ, READ ONLY" : "READ COMMITTED",
                // The server gives up first, so that no backend is left waiting.
                isBulk(mode) ? 0 : server.getTimeoutMillis() / 2,
                query);
        if (foundId != expectedId) {
          closePool("PostgreSQL was restarted, replaced or restored");
        }
        checkOpen();
        return server;
      } catch (SQLException failure) {
        abortConnection(server);
        if (idle == null || failure.getCause() instanceof SocketTimeoutException) {
          throw closeAfterFailure(failure);
        }
      }
    }
  }

  /** If the server has no free slot, waits briefly for one of this pool's connections instead. */
  private @Nullable ServerConnection openOrAwaitConnection() throws IOException {
    try {
      ServerConnection server = database.openServerConnection();
      openConnections.add(server);
      return server;
    } catch (IOException failure) {
      if (openConnections.isEmpty()
          || !(failure.getCause() instanceof SQLException refusal
              && TOO_MANY_CONNECTIONS.equals(refusal.getSQLState()))) {
        throw new IOException(closePool(String.valueOf(failure.getMessage())), failure);
      }
    }
    try {
      return idleConnections.pollFirst(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a connection");
    }
  }

  private void abortConnection(ServerConnection server) {
    openConnections.remove(server);
    server.abortConnection();
  }

  private static boolean isBulk(Mode mode) {
    return mode == Mode.BULK_WRITE || mode == Mode.BULK_STATEMENT;
  }
}
