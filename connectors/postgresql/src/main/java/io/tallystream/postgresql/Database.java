package io.tallystream.postgresql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * Where a ledger is stored, and how to log in.
 *
 * @param passwordFile read for every new connection, so that the password can change while a node
 *     runs; if null, the password is in {@link #PASSWORD_VARIABLE} or in the driver's {@code
 *     .pgpass}
 */
public record Database(DatabaseUrl url, @Nullable Path passwordFile) {
  public static final String PASSWORD_VARIABLE = "TALLY_LEDGER_PASSWORD";

  /**
   * The timeouts free the locks of a ledger node that is paused or cut off. Index scans are forced
   * because the statistics of a new table say that it is empty.
   */
  private static final String SESSION_SETUP =
      """
      SET search_path = "%s";
      SET idle_in_transaction_session_timeout = '20s';
      SET tcp_keepalives_idle = 10;
      SET tcp_keepalives_interval = 2;
      SET tcp_keepalives_count = 5;
      SET tcp_user_timeout = '20s';
      SET default_transaction_isolation = 'read committed';
      SET statement_timeout = 0;
      SET enable_seqscan = off;
      SET jit = off;
      SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'
      """;

  /** Returns this database with the name of a schema that does not exist yet. */
  public Database withNewSchema() {
    return new Database(
        url.withSchema("tally_" + UUID.randomUUID().toString().replace("-", "")), passwordFile);
  }

  /** Opens a connection in auto-commit mode whose search path is the ledger's schema. */
  public Connection openConnection() throws IOException {
    Properties defaults = new Properties();
    PGProperty.APPLICATION_NAME.set(defaults, "tallystream");
    PGProperty.LOGIN_TIMEOUT.set(defaults, 10);
    PGProperty.SOCKET_TIMEOUT.set(defaults, 60);
    PGProperty.TCP_KEEP_ALIVE.set(defaults, true);
    // Binary results from a statement's first execution on.
    PGProperty.PREPARE_THRESHOLD.set(defaults, -1);
    // The details of an error may quote rows.
    PGProperty.LOG_SERVER_ERROR_DETAIL.set(defaults, false);
    PGProperty.PASSWORD.set(defaults, readPassword());
    try {
      Connection connection = Objects.requireNonNull(new Driver().connect(url.text(), defaults));
      try (Statement statement = connection.createStatement()) {
        statement.execute(SESSION_SETUP.replace("%s", url.getSchemaName()));
      } catch (SQLException failure) {
        connection.close();
        throw failure;
      }
      return connection;
    } catch (SQLException failure) {
      throw new IOException(
          "cannot connect to %s: %s".formatted(url, failure.getMessage()), failure);
    }
  }

  /** Throws unless the server accepts the login and its schema holds no ledger yet. */
  public void checkUnused() throws IOException {
    try (ConnectionPool pool = new ConnectionPool(this)) {
      if (pool.runRead(LedgerSchema::isCreated)) {
        throw new IOException(
            "schema %s of %s holds another cluster's ledger; append currentSchema=NAME to the URL to use another schema"
                .formatted(url.getSchemaName(), url));
      }
    }
  }

  /** Deletes the schema with everything in it. */
  public void dropSchema() throws IOException {
    try (ConnectionPool pool = new ConnectionPool(this)) {
      pool.runBulkWrite(
          session ->
              session.executeUpdate(
                  "DROP SCHEMA IF EXISTS \"%s\" CASCADE".formatted(url.getSchemaName())));
    }
  }

  private @Nullable String readPassword() throws IOException {
    if (passwordFile == null) {
      return System.getenv(PASSWORD_VARIABLE);
    }
    try {
      return Files.readString(passwordFile).lines().findFirst().orElse("");
    } catch (IOException unreadable) {
      throw new IOException("cannot read the ledger's password file: " + unreadable, unreadable);
    }
  }
}
