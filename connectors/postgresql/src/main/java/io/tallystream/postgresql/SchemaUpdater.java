package io.tallystream.postgresql;

import io.tallystream.api.data.JobSchemas;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Makes the changes of the schema that no write depends on. It retries those that need an exclusive
 * lock later, instead of waiting for a reader. Used by one thread at a time.
 */
final class SchemaUpdater {
  /** The feature level of visible-batch.sql, changes.sql and of the spare columns. */
  private static final int FEATURE_LEVEL = 5;

  /** A waiting lock request delays every later reader and writer. */
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(200);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(3);
  private static final String LOCK_NOT_AVAILABLE = "55P03";

  private final LedgerSchema schema;
  private final JobSchemas schemas;
  private final ConnectionPool pool;
  private final IntSupplier featureLevel;
  private int completedLevel;
  private boolean hasReplacedVisibleBatch;
  private long retryDueNanos = System.nanoTime();

  SchemaUpdater(
      LedgerSchema schema, JobSchemas schemas, ConnectionPool pool, IntSupplier featureLevel) {
    this.schema = schema;
    this.schemas = schemas;
    this.pool = pool;
    this.featureLevel = featureLevel;
  }

  void runStepIfDue() throws IOException {
    int level = featureLevel.getAsInt();
    if (level >= FEATURE_LEVEL && !hasReplacedVisibleBatch) {
      hasReplacedVisibleBatch =
          pool.runWrite(
              session -> {
                schema.lockSchema(session);
                session.executeScript(schema.formatScript("visible-batch.sql"));
                return true;
              });
    }
    if (level == completedLevel || System.nanoTime() - retryDueNanos < 0) {
      return;
    }
    boolean isComplete = tryUpdate(this::formatRejectsView);
    if (level >= FEATURE_LEVEL) {
      isComplete &= tryUpdate(this::formatChangesView);
      isComplete &=
          tryUpdate(
              session -> RejectColumns.readColumns(session, schemas).formatMissingSpareColumns());
    }
    if (isComplete) {
      completedLevel = level;
    } else {
      retryDueNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    }
  }

  private String formatRejectsView(Session session) throws SQLException, IOException {
    RejectColumns columns = RejectColumns.readColumns(session, schemas);
    return columns.isViewOutdated(session) ? schema.formatScript("rejects.sql", columns) : "";
  }

  private String formatChangesView(Session session) throws SQLException, IOException {
    return session.findLong("SELECT 1 WHERE to_regproc('require_visible') IS NULL").isPresent()
        ? schema.formatScript("changes.sql")
        : "";
  }

  /**
   * Returns false, having changed nothing, after a lock timeout.
   *
   * @param formatScript returns the empty string if the schema is up to date
   */
  private boolean tryUpdate(ConnectionPool.Transaction<String> formatScript) throws IOException {
    return pool.runWrite(
        session -> {
          if (formatScript.runStatements(session).isEmpty()) {
            return true;
          }
          session.executeScript(
              "SAVEPOINT before_update; SET LOCAL lock_timeout = " + LOCK_TIMEOUT.toMillis());
          try {
            schema.lockSchema(session);
            // Another shard may have made the change meanwhile.
            session.executeScript(formatScript.runStatements(session));
            return true;
          } catch (SQLException failure) {
            if (!LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
              throw failure;
            }
            session.executeScript("ROLLBACK TO SAVEPOINT before_update");
            return false;
          }
        });
  }
}
