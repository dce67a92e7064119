package io.tallystream.api.data;

/** The type of a field. Every type except {@link #STRING} is stored as a long. */
public enum FieldType {
  /** A signed 64-bit integer. */
  INTEGER,
  /** Milliseconds since 1970-01-01T00:00:00Z. */
  TIMESTAMP,
  /** Days since 1970-01-01, written as {@code YYYY-MM-DD}. */
  DATE,
  /** 1 to 18 decimal digits whose leading zeros count; see {@link Digits}. */
  DIGITS,
  /** Unicode text. */
  STRING
}
