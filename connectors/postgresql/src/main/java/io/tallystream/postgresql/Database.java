package io.tallystream.postgresql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a ledger is stored, and how to log in.
 *
 * @param passwordFile read for every new connection, so that the password can change while a node
 *     runs; if null, the password is in {@link #PASSWORD_VARIABLE} or in the driver's {@code
 *     .pgpass}
 */
public record Database(DatabaseUrl url, @Nullable Path passwordFile) {
  public static final String PASSWORD_VARIABLE = "TALLY_LEDGER_PASSWORD";

  /** Returns this database with the name of a schema that does not exist yet. */
  public Database withNewSchema() {
    return new Database(
        url.withSchema("tally_" + UUID.randomUUID().toString().replace("-", "")), passwordFile);
  }

  /**
   * Opens a connection in auto-commit mode. Unless it passes through a pooler, its search path is
   * the ledger's schema.
   */
  public Connection openConnection() throws IOException {
    return openServerConnection().getConnection();
  }

  ServerConnection openServerConnection() throws IOException {
    try {
      return new ServerConnection(url, readPassword());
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
