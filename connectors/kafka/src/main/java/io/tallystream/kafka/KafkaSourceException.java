package io.tallystream.kafka;

import java.io.IOException;
import java.util.Objects;

/** The source cannot start or continue, and retrying would not help. */
public final class KafkaSourceException extends IOException {
  private static final long serialVersionUID = 1;

  KafkaSourceException(Throwable cause) {
    super(describeCauses(cause), cause);
  }

  /** The Kafka client often wraps the informative message in a generic one. */
  public static String describeCauses(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    Throwable cause = failure.getCause();
    return cause == null || message.contains(String.valueOf(cause.getMessage()))
        ? message
        : message + ": " + describeCauses(cause);
  }
}
