package io.tallystream.api.job;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** An operator's named settings for a job. They are part of each batch's plan. */
public record JobParameters(Map<String, String> values) {
  public static final JobParameters EMPTY = new JobParameters(Map.of());

  public JobParameters {
    values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
  }

  /** Returns the parsed value of {@code name}, if it is set. */
  public <T> Optional<T> findValue(String name, Function<String, T> parser) {
    try {
      return Optional.ofNullable(values.get(name)).map(parser);
    } catch (RuntimeException exception) {
      throw new IllegalArgumentException(
          "job parameter %s=\"%s\" is invalid: %s"
              .formatted(name, values.get(name), exception.getMessage()),
          exception);
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if a parameter outside {@code knownNames} and {@link
   * TimeOptions#NAMES} is set.
   */
  public void checkNames(String... knownNames) {
    List<String> known =
        Stream.concat(Stream.of(knownNames), TimeOptions.NAMES.stream()).distinct().toList();
    for (String name : values.keySet()) {
      if (!known.contains(name)) {
        throw new IllegalArgumentException(
            "job parameter name=\"%s\" must be one of %s".formatted(name, known));
      }
    }
  }

  /** Returns these parameters with {@code changes} applied; an empty value removes a parameter. */
  public JobParameters withChanges(Map<String, String> changes) {
    Map<String, String> merged = new TreeMap<>(values);
    merged.putAll(changes);
    merged.values().removeIf(String::isEmpty);
    return new JobParameters(merged);
  }
}
