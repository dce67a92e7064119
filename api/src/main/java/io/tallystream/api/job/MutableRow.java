package io.tallystream.api.job;

import io.tallystream.api.data.Field;

/**
 * A row that a function writes. Unset fields are 0 or the empty string. A value outside its field's
 * range rejects the record.
 */
public interface MutableRow extends Row {
  MutableRow setLong(Field field, long value);

  /** Sets a string or digits field. */
  MutableRow setString(Field field, String value);

  /** Adds {@code amount} to a field and returns the sum. Overflow rejects the record. */
  default long addLong(Field field, long amount) {
    long sum = Math.addExact(getLong(field), amount);
    setLong(field, sum);
    return sum;
  }
}
