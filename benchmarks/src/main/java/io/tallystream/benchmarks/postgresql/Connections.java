package io.tallystream.benchmarks.postgresql;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.postgresql.CopyBuffer;
import io.tallystream.postgresql.Database;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.postgresql.PGConnection;

/** A fixed number of connections that work in parallel. */
final class Connections implements Closeable {
  static final int COUNT = 4;

  interface Work {
    void runStatements(Connection connection, int connectionIndex) throws SQLException, IOException;
  }

  private final List<Connection> connections = new ArrayList<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(COUNT);

  Connections(Database database) throws IOException {
    while (connections.size() < COUNT) {
      connections.add(database.openConnection());
    }
  }

  static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static void copyRows(Connection connection, String table, CopyBuffer rows)
      throws SQLException, IOException {
    ByteSlice bytes = rows.finishStream();
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY " + table + " FROM STDIN (FORMAT binary)",
            new ByteArrayInputStream(bytes.array(), 0, bytes.length()));
  }

  Connection getFirst() {
    return connections.get(0);
  }

  void runOnEach(Work work) throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (int index = 0; index < COUNT; index++) {
      int connectionIndex = index;
      tasks.add(
          () -> {
            work.runStatements(connections.get(connectionIndex), connectionIndex);
            return true;
          });
    }
    for (Future<Boolean> result : threads.invokeAll(tasks)) {
      result.get();
    }
  }

  @Override
  public void close() throws IOException {
    threads.shutdown();
    try {
      for (Connection connection : connections) {
        connection.close();
      }
    } catch (SQLException failure) {
      throw new IOException(failure);
    }
  }
}
