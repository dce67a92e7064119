package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.function.Function;

/**
 * Closes the keys whose {@code keyField} is at most {@code lastClosedValue}; see {@link
 * Pipeline#closeBy}.
 */
public record KeyBound(Field keyField, long lastClosedValue) {
  /** The job option that holds the bound, in the text form of the key field. */
  public static final String CLOSED_THROUGH = "closed_through";

  static Optional<KeyBound> parseBound(Field keyField, JobParameters parameters) {
    Function<String, Long> parser =
        switch (keyField.type()) {
          case INTEGER -> Long::parseLong;
          case DATE -> text -> LocalDate.parse(text).toEpochDay();
          case TIMESTAMP -> text -> OffsetDateTime.parse(text).toInstant().toEpochMilli();
          default ->
              throw new IllegalArgumentException(
                  "field=%s of closeBy must be an integer, a date or a timestamp"
                      .formatted(keyField.name()));
        };
    return parameters.findValue(CLOSED_THROUGH, parser).map(value -> new KeyBound(keyField, value));
  }

  /** Returns the bound as a value of {@link #CLOSED_THROUGH}. */
  public String formatValue() {
    if (keyField.type() == FieldType.DATE) {
      return LocalDate.ofEpochDay(lastClosedValue).toString();
    }
    return keyField.type() == FieldType.TIMESTAMP
        ? Instant.ofEpochMilli(lastClosedValue).toString()
        : Long.toString(lastClosedValue);
  }
}
