package io.tallystream.postgresql;

import io.tallystream.postgresql.MonitoredSocketFactory.MonitoredSocket;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection with the ledger's settings. Behind a pooler it keeps no state in the server's
 * session, which may change with every transaction and is shared with other clients.
 */
final class ServerConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerConnection.class);

  /** For each step of a login, and for a statement that needs no work. */
  private static final int RESPONSE_TIMEOUT_SECONDS = 5;

  /**
   * The timeouts free the locks of a ledger node that is paused or cut off. Index scans are forced
   * because the statistics of a new table say that it is empty. {@code synchronous_commit} is set
   * even to its current value, so that no reload turns it off. {@code transaction_timeout} exists
   * from PostgreSQL 17 on.
   */
  private static final String SETTINGS =
      """
      SELECT count(set_config(name, value, %s)) FROM (VALUES
        ('search_path', '"%s", pg_temp'),
        ('tallystream.writer', 'on'),
        ('idle_in_transaction_session_timeout', '20s'),
        ('idle_session_timeout', '0'),
        ('statement_timeout', '0'),
        ('transaction_timeout', '0'),
        ('tcp_keepalives_idle', '10'),
        ('tcp_keepalives_interval', '2'),
        ('tcp_keepalives_count', '5'),
        ('tcp_user_timeout', '20s'),
        ('client_connection_check_interval', CASE WHEN version() ~ 'linux' THEN '1s' ELSE '0' END),
        ('enable_seqscan', 'off'),
        ('jit', 'off'),
        ('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'))
      ) settings (name, value) WHERE name <> 'transaction_timeout' OR current_setting(name, true) IS NOT NULL;
      """;

  private final Connection connection;
  private final int timeoutMillis;
  private final String transactionSettings;

  /** Null if the URL names its own socket factory. */
  private volatile @Nullable MonitoredSocket socket;

  ServerConnection(DatabaseUrl url, @Nullable String password) throws SQLException {
    timeoutMillis = 1000 * url.getIntParameter(PGProperty.SOCKET_TIMEOUT, 60);
    Properties defaults = new Properties();
    PGProperty.APPLICATION_NAME.set(defaults, "tallystream");
    PGProperty.CONNECT_TIMEOUT.set(defaults, RESPONSE_TIMEOUT_SECONDS);
    PGProperty.TARGET_SERVER_TYPE.set(defaults, "primary");
    PGProperty.TCP_KEEP_ALIVE.set(defaults, true);
    PGProperty.SOCKET_FACTORY.set(defaults, MonitoredSocketFactory.class.getName());
    // The details of an error may quote rows.
    PGProperty.LOG_SERVER_ERROR_DETAIL.set(defaults, false);
    PGProperty.PASSWORD.set(defaults, password);
    // A savepoint would give the row of the table instance the xmin of a subtransaction.
    String loginUrl =
        url.formatLoginUrl(
            "autosave=never&prepareThreshold=0&socketTimeout=" + RESPONSE_TIMEOUT_SECONDS);
    MonitoredSocketFactory.LISTENER.set(created -> socket = created);
    try {
      connection = Objects.requireNonNull(new Driver().connect(loginUrl, defaults));
    } finally {
      MonitoredSocketFactory.LISTENER.remove();
    }
    try {
      Session session = new Session(connection);
      PGConnection driverConnection = connection.unwrap(PGConnection.class);
      // A pooler invents the process id that it reports at the login.
      boolean pooled =
          session.executeScript("SELECT pg_backend_pid()") != driverConnection.getBackendPID();
      String settings = SETTINGS.formatted(pooled, url.getSchemaName());
      transactionSettings = pooled ? settings : "";
      if (!pooled) {
        session.executeScript(settings);
        // Named statements, and binary results from their first execution on.
        driverConnection.setPrepareThreshold(url.getIntParameter(PGProperty.PREPARE_THRESHOLD, -1));
      }
      setTimeoutMillis(timeoutMillis);
    } catch (SQLException failure) {
      connection.abort(Runnable::run);
      throw failure;
    }
  }

  boolean isPooled() {
    return !transactionSettings.isEmpty();
  }

  Connection getConnection() {
    return connection;
  }

  /** Returns the URL's {@code socketTimeout}; 0 means none. */
  int getTimeoutMillis() {
    return timeoutMillis;
  }

  void setTimeoutMillis(int millis) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, millis);
  }

  /** Starts a transaction in one round trip, and returns the number that {@code query} selects. */
  long beginTransaction(String characteristics, int lockTimeoutMillis, String query)
      throws SQLException {
    setTimeoutMillis(1000 * RESPONSE_TIMEOUT_SECONDS);
    connection.setAutoCommit(false);
    return new Session(connection)
        .executeScript(
            "SET TRANSACTION ISOLATION LEVEL %s; SET LOCAL lock_timeout = %s; %s %s"
                .formatted(characteristics, lockTimeoutMillis, transactionSettings, query));
  }

  boolean hasWriteTimedOut() {
    MonitoredSocket current = socket;
    return current != null && timeoutMillis > 0 && current.getBlockedWriteMillis() > timeoutMillis;
  }

  /** Ends all calls on this connection at once. The server rolls back its transaction. */
  void abortConnection() {
    try {
      MonitoredSocket current = socket;
      if (current != null) {
        current.close();
      }
      connection.abort(Runnable::run);
    } catch (SQLException | IOException failure) {
      LOGGER.debug("Cannot close a connection", failure);
    }
  }
}
