package io.tallystream.formats;

import static io.tallystream.formats.FieldValues.appendDigits;

import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Pattern;

/** Parses ISO 8601 timestamps that have an offset. */
final class Timestamps {
  private static final int BASIC_DATE_LENGTH = "20260131".length();
  private static final int DATE_LENGTH = "2026-01-31".length();
  private static final int DATE_TIME_LENGTH = "2026-01-31T23:59:59".length();
  private static final int OFFSET_LENGTH = "+01:00".length();

  private static final DateTimeFormatter EXTENDED_FORMAT =
      createFormat(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
  private static final DateTimeFormatter BASIC_FORMAT =
      createFormat(
          new DateTimeFormatterBuilder()
              .appendValue(ChronoField.YEAR, 4)
              .appendPattern("MMdd'T'HHmm[ss")
              .optionalStart()
              .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
              .toFormatter(Locale.ROOT));

  private static final Pattern UTC_NAME = Pattern.compile("(?i) ?(UTC|GMT)$");
  private static final Pattern SPACE_BEFORE_OFFSET = Pattern.compile(" (?=Z$|[+-][0-9:]+$)");

  /** A leap second becomes the last millisecond of its minute, which keeps it in its day. */
  private static final Pattern LEAP_SECOND =
      Pattern.compile("(T[0-9]{2}:?[0-9]{2}:?)60(?:\\.[0-9]+)?");

  private static final Pattern EXCESS_FRACTION = Pattern.compile("(\\.[0-9]{9})[0-9]+");

  private Timestamps() {}

  /** Appends an offset, written as Z, +01, +0100 or +01:00. */
  private static DateTimeFormatter createFormat(DateTimeFormatter localFormat) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .append(localFormat)
        .parseLenient()
        .appendOffset("+HH", "Z")
        .toFormatter(Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** Returns whether {@code [start, end)} starts like {@code 2026-} or {@code 20260131T}. */
  static boolean startsWithDate(char[] text, int start, int end) {
    return end - start > BASIC_DATE_LENGTH
        && (text[start + 4] == '-' || text[start + BASIC_DATE_LENGTH] == 'T');
  }

  /**
   * Parses {@code [start, end)}, dropping digits below a millisecond. RFC 3339's layout bypasses
   * {@link DateTimeFormatter}, which costs more than the rest of a row.
   */
  static long parseEpochMillis(char[] text, int start, int end) {
    if (end - start > DATE_TIME_LENGTH && hasPlainLayout(text, start)) {
      if (text[end - 1] == 'Z' && text[end - 2] != ' ') {
        return parseLocalMillis(text, start, end - 1);
      }
      int signIndex = end - OFFSET_LENGTH;
      if (signIndex - start >= DATE_TIME_LENGTH
          && text[end - 3] == ':'
          && text[signIndex - 1] != ' ') {
        int sign = text[signIndex] == '+' ? 1 : text[signIndex] == '-' ? -1 : 0;
        if (sign != 0) {
          ZoneOffset offset =
              ZoneOffset.ofHoursMinutes(
                  sign * parseNumber(text, signIndex + 1, 2), sign * parseNumber(text, end - 2, 2));
          return parseLocalMillis(text, start, signIndex) - offset.getTotalSeconds() * 1000L;
        }
      }
    }
    String general = new String(text, start, end - start);
    general = UTC_NAME.matcher(general).replaceFirst("Z");
    general = SPACE_BEFORE_OFFSET.matcher(general).replaceFirst("");
    general = general.replace(' ', 'T').replace(',', '.');
    general = LEAP_SECOND.matcher(general).replaceFirst("$159.999");
    general = EXCESS_FRACTION.matcher(general).replaceFirst("$1");
    DateTimeFormatter format = text[start + 4] == '-' ? EXTENDED_FORMAT : BASIC_FORMAT;
    return OffsetDateTime.parse(general, format).toInstant().toEpochMilli();
  }

  /** Returns whether the text has the separators of RFC 3339, and no leap second. */
  private static boolean hasPlainLayout(char[] text, int start) {
    char timeSeparator = text[start + DATE_LENGTH];
    return text[start + 7] == '-'
        && (timeSeparator == 'T' || timeSeparator == ' ')
        && text[start + 13] == ':'
        && text[start + 16] == ':'
        && text[start + 17] != '6';
  }

  private static long parseLocalMillis(char[] text, int start, int end) {
    long epochSecond =
        LocalDateTime.of(
                parseNumber(text, start, 4),
                parseNumber(text, start + 5, 2),
                parseNumber(text, start + 8, 2),
                parseNumber(text, start + 11, 2),
                parseNumber(text, start + 14, 2),
                parseNumber(text, start + 17, 2))
            .toEpochSecond(ZoneOffset.UTC);
    return epochSecond * 1000 + parseFractionMillis(text, start + DATE_TIME_LENGTH, end);
  }

  private static int parseFractionMillis(char[] text, int start, int end) {
    if (start == end) {
      return 0;
    }
    int digitCount = end - start - 1;
    if ((text[start] != '.' && text[start] != ',') || digitCount < 1) {
      throw new NumberFormatException("fraction of a second");
    }
    int millis = 0;
    for (int digitIndex = 0; digitIndex < Math.max(3, digitCount); digitIndex++) {
      int digit = digitIndex < digitCount ? parseNumber(text, start + 1 + digitIndex, 1) : 0;
      millis = digitIndex < 3 ? millis * 10 + digit : millis;
    }
    return millis;
  }

  private static int parseNumber(char[] text, int start, int length) {
    return (int) appendDigits(0, text, start, start + length);
  }
}
