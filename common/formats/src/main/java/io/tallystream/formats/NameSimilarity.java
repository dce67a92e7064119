package io.tallystream.formats;

import java.util.Locale;

/** Decides whether a name in the input may be a misspelling of a field's name. */
final class NameSimilarity {
  /** Shorter names that differ in one letter, such as imsi and imei, are different fields. */
  private static final int MIN_LENGTH_FOR_SUBSTITUTION = 6;

  private NameSimilarity() {}

  /**
   * Ignores letter case and separators, and allows one insertion or deletion. A long name may have
   * two, which covers a substitution and a transposition.
   */
  static boolean isSimilar(String name, String fieldName) {
    String actual = normalizeName(name);
    String expected = normalizeName(fieldName);
    return isWithinDistance(
        actual, 0, expected, 0, expected.length() < MIN_LENGTH_FOR_SUBSTITUTION ? 1 : 2);
  }

  private static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder();
    name.toLowerCase(Locale.ROOT)
        .codePoints()
        .filter(Character::isLetterOrDigit)
        .forEach(normalized::appendCodePoint);
    return normalized.toString();
  }

  private static boolean isWithinDistance(
      String first, int firstIndex, String second, int secondIndex, int maxDistance) {
    while (firstIndex < first.length()
        && secondIndex < second.length()
        && first.charAt(firstIndex) == second.charAt(secondIndex)) {
      firstIndex++;
      secondIndex++;
    }
    if (firstIndex == first.length() || secondIndex == second.length()) {
      return first.length() - firstIndex + second.length() - secondIndex <= maxDistance;
    }
    return maxDistance > 0
        && (isWithinDistance(first, firstIndex + 1, second, secondIndex, maxDistance - 1)
            || isWithinDistance(first, firstIndex, second, secondIndex + 1, maxDistance - 1));
  }
}
