package io.tallystream.kafka;

import io.tallystream.api.data.Schema;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;

/** Ends a session whose input schema a job upgrade may have replaced. */
final class SchemaCheck {
  /** Each check opens a connection, and a consumer that has caught up polls once per message. */
  private static final Duration MIN_INTERVAL = Duration.ofMillis(20);

  private static final class OutdatedSchemaException extends RetriableException {
    private static final long serialVersionUID = 1;

    OutdatedSchemaException(String message) {
      super(message);
    }
  }

  private final Schema sessionSchema;
  private final Supplier<Optional<Schema>> schemaReader;
  private long dueNanos = System.nanoTime();

  SchemaCheck(Schema sessionSchema, Supplier<Optional<Schema>> schemaReader) {
    this.sessionSchema = sessionSchema;
    this.schemaReader = schemaReader;
  }

  /** Throws a {@link RetriableException} unless a node confirms the session's schema. */
  void requireCurrentSchema() {
    LockSupport.parkNanos(dueNanos - System.nanoTime());
    dueNanos = System.nanoTime() + MIN_INTERVAL.toNanos();
    Optional<Schema> current = schemaReader.get();
    if (current.isEmpty()) {
      throw new OutdatedSchemaException(
          "a message has an unknown field or is invalid, and no node confirms the input schema");
    } else if (!current.get().equals(sessionSchema)) {
      throw new OutdatedSchemaException("a job upgrade has changed the input schema");
    }
  }
}
