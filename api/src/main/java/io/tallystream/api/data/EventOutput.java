package io.tallystream.api.data;

import java.util.List;

/**
 * A named, append-only output. An event's id is its batch, its partition, the output's name, and
 * its index among the events with those three.
 */
public record EventOutput(String name, Schema schema) {
  /** The fields that readers see before those of {@code schema}. */
  public static final Schema ID_SCHEMA =
      Schema.of(
          Field.ofInteger("event_batch"),
          Field.ofInteger("event_partition"),
          Field.ofInteger("event_index"));

  public EventOutput {
    checkName(name);
    List<String> reservedNames = ID_SCHEMA.fields().stream().map(Field::name).toList();
    if (schema.getFieldCount() == 0
        || schema.fields().stream().map(Field::name).anyMatch(reservedNames::contains)) {
      throw new IllegalArgumentException(
          "output name=\"%s\" needs at least one field, and none with the reserved names %s"
              .formatted(name, reservedNames));
    }
  }

  public static EventOutput of(String name, Field... fields) {
    return new EventOutput(name, Schema.of(fields));
  }

  /** Returns the id fields followed by the event's own. */
  public Schema getReadSchema() {
    return ID_SCHEMA.appendFields(schema.fields());
  }

  /** Throws {@link IllegalArgumentException} unless {@code name} can name an output. */
  public static void checkName(String name) {
    if (!name.matches("[a-z][a-z0-9_]{0,62}")) {
      throw new IllegalArgumentException(
          "output name=\"%s\" must be 1 to 63 lower-case letters, digits and underscores, starting with a letter"
              .formatted(name));
    }
  }
}
