package io.tallystream.protocol.config;

/** An integer tuning parameter. Each role declares its own, and the name ends in the unit. */
public record Setting(
    String name, long defaultValue, long minimum, long maximum, String description) {
  /** Throws {@link IllegalArgumentException} if {@code value} is out of range. */
  public void checkValue(long value) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d must be between %d and %d".formatted(name, value, minimum, maximum));
    }
  }
}
