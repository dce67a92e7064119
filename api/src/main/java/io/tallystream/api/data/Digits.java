package io.tallystream.api.data;

/** Stores a string of 1 to 18 decimal digits as the number that results from prefixing a 1. */
public final class Digits {
  public static final int MAX_LENGTH = 18;

  /** By bit length: the only power of ten p for which [p, 2p) has values of that bit length. */
  private static final long[] POWER_BY_BIT_LENGTH = new long[Long.SIZE + 1];

  static {
    long power = 1;
    for (int length = 1; length <= MAX_LENGTH; length++) {
      power *= 10;
      POWER_BY_BIT_LENGTH[getBitLength(power)] = power;
      POWER_BY_BIT_LENGTH[getBitLength(2 * power - 1)] = power;
    }
  }

  private Digits() {}

  /** Encodes {@code text}, or throws {@link MalformedDataException}. */
  public static long encodeDigits(CharSequence text) {
    boolean valid = text.length() >= 1 && text.length() <= MAX_LENGTH;
    long encoded = 1;
    for (int index = 0; valid && index < text.length(); index++) {
      int digit = text.charAt(index) - '0';
      valid = digit >= 0 && digit <= 9;
      encoded = encoded * 10 + digit;
    }
    if (!valid) {
      throw new MalformedDataException("\"%s\" must be 1 to 18 digits".formatted(text));
    }
    return encoded;
  }

  public static String decodeDigits(long encoded) {
    return Long.toString(encoded).substring(1);
  }

  public static boolean isValid(long encoded) {
    long power = POWER_BY_BIT_LENGTH[getBitLength(encoded)];
    return encoded >= power && encoded < 2 * power;
  }

  private static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
