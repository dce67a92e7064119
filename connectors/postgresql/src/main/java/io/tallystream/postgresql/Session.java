package io.tallystream.postgresql;

import io.tallystream.api.data.ByteSlice;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Runs parameterized statements on one connection. */
final class Session {
  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  interface RowVisitor {
    void visitRow(ResultSet row) throws SQLException;
  }

  private static final int STREAMED_ROW_COUNT = 32;

  private final Connection connection;

  Session(Connection connection) {
    this.connection = connection;
  }

  /** Returns the number of changed rows. */
  long executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      return statement.executeLargeUpdate();
    }
  }

  private void visitRows(RowVisitor visitor, int fetchSize, String sql, Object[] parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      statement.setFetchSize(fetchSize);
      try (ResultSet row = statement.executeQuery()) {
        while (row.next()) {
          visitor.visitRow(row);
        }
      }
    }
  }

  /** Holds only a few rows in memory at a time. */
  void streamRows(RowVisitor visitor, String sql, Object... parameters) throws SQLException {
    visitRows(visitor, STREAMED_ROW_COUNT, sql, parameters);
  }

  <T> List<T> queryRows(RowMapper<T> mapper, String sql, Object... parameters) throws SQLException {
    List<T> rows = new ArrayList<>();
    visitRows(row -> rows.add(mapper.mapRow(row)), 0, sql, parameters);
    return rows;
  }

  /** Returns the first column of the first row, where SQL NULL is 0. */
  Optional<Long> findLong(String sql, Object... parameters) throws SQLException {
    return queryRows(row -> row.getLong(1), sql, parameters).stream().findFirst();
  }

  CopyIn startCopy(String table) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " FROM STDIN (FORMAT binary)");
  }

  /** Bounds the memory of a write, whose rows may take a hundred times their packed size. */
  void copyRowsIfFull(String table, CopyBuffer rows) throws SQLException {
    if (rows.isFull()) {
      copyRows(table, rows);
    }
  }

  /**
   * Appends rows that have a value for every column of {@code table}, or of its column list, and
   * clears {@code rows}.
   */
  void copyRows(String table, CopyBuffer rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    ByteSlice bytes = rows.finishStream();
    CopyIn copy = startCopy(table);
    // Small messages let the server work while later ones are in transit.
    int messageBytes = 256 << 10;
    for (int start = 0; start < bytes.length(); start += messageBytes) {
      copy.writeToCopy(
          bytes.array(), bytes.offset() + start, Math.min(messageBytes, bytes.length() - start));
    }
    copy.endCopy();
    rows.clearRows();
  }

  /**
   * Runs statements without preparing them, so that each may use what an earlier one creates.
   *
   * @return the number that the last query selects; 0 for SQL NULL or if there is no query
   */
  long executeScript(String script) throws SQLException {
    // A statement that inherits a negative threshold describes the whole script before it runs it.
    PGConnection driverConnection = connection.unwrap(PGConnection.class);
    int prepareThreshold = driverConnection.getPrepareThreshold();
    driverConnection.setPrepareThreshold(0);
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      long number = 0;
      for (boolean query = statement.execute(script);
          query || statement.getUpdateCount() >= 0;
          query = statement.getMoreResults()) {
        if (query) {
          ResultSet row = statement.getResultSet();
          number = row.next() && row.getObject(1) instanceof Number value ? value.longValue() : 0;
        }
      }
      return number;
    } finally {
      driverConnection.setPrepareThreshold(prepareThreshold);
    }
  }

  private static void bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}
