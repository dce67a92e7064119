package io.tallystream.api.data;

/**
 * A named, typed column.
 *
 * @param minimum the least stored value; for a string, 0
 * @param maximum the greatest stored value; for a string, the greatest length in UTF-8 bytes
 * @param optional whether text input may omit the field, which then is 0 or the empty string
 * @param added whether a job upgrade has appended the field; see {@link AddedColumns}. The cluster
 *     sets it in the schemas of stored rows, and a job never does.
 */
public record Field(
    String name, FieldType type, long minimum, long maximum, boolean optional, boolean added) {
  private static final long MIN_EPOCH_DAY = -719_528; // 0000-01-01
  private static final long MAX_EPOCH_DAY = 2_932_896; // 9999-12-31
  private static final long MILLIS_PER_DAY = 86_400_000;
  private static final int MAX_STRING_BYTES = 65_535;

  public Field {
    if (!name.matches("[a-z][a-z0-9_]{0,62}")) {
      throw new IllegalArgumentException(
          "field name=\"%s\" must be 1 to 63 lower-case letters, digits and underscores, starting with a letter"
              .formatted(name));
    }
  }

  public Field(String name, FieldType type, long minimum, long maximum, boolean optional) {
    this(name, type, minimum, maximum, optional, false);
  }

  public static Field ofInteger(String name) {
    return ofInteger(name, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public static Field ofInteger(String name, long minimum, long maximum) {
    return new Field(name, FieldType.INTEGER, minimum, maximum, false);
  }

  public static Field ofTimestamp(String name) {
    return new Field(
        name,
        FieldType.TIMESTAMP,
        MIN_EPOCH_DAY * MILLIS_PER_DAY,
        (MAX_EPOCH_DAY + 1) * MILLIS_PER_DAY - 1,
        false);
  }

  public static Field ofDate(String name) {
    return new Field(name, FieldType.DATE, MIN_EPOCH_DAY, MAX_EPOCH_DAY, false);
  }

  public static Field ofDigits(String name) {
    return new Field(name, FieldType.DIGITS, 0, Long.MAX_VALUE, false);
  }

  public static Field ofString(String name) {
    return new Field(name, FieldType.STRING, 0, MAX_STRING_BYTES, false);
  }

  public Field asOptional() {
    return new Field(name, type, minimum, maximum, true, added);
  }

  public Field withAdded(boolean isAdded) {
    return new Field(name, type, minimum, maximum, optional, isAdded);
  }

  /** Returns whether this has the name and type of {@code other}, and accepts all its values. */
  public boolean coversField(Field other) {
    return name.equals(other.name)
        && type == other.type
        && optional == other.optional
        && minimum <= other.minimum
        && maximum >= other.maximum;
  }

  /** Returns whether {@code value}, a stored long or a string's UTF-8 length, fits this field. */
  public boolean accepts(long value) {
    return isInRange(value) || (optional && value == 0);
  }

  /** As {@link #accepts}, without the 0 that stands for an omitted value. */
  public boolean isInRange(long value) {
    return type == FieldType.DIGITS ? Digits.isValid(value) : value >= minimum && value <= maximum;
  }

  /** Returns whether this field accepts every value from {@code least} to {@code greatest}. */
  public boolean acceptsRange(long least, long greatest) {
    // Valid digit strings of one length are contiguous, and other lengths are over 5 times apart.
    boolean contiguous = type != FieldType.DIGITS || greatest / 2 < least;
    return contiguous && isInRange(least) && isInRange(greatest);
  }
}
