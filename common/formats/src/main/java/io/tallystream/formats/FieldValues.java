package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.regex.Pattern;

/** Converts single values between text and their stored form. */
public final class FieldValues {
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("[0-9.,]+[eE][+-]?[0-9]+");

  /** Spreadsheets keep 15 significant digits. */
  private static final long MAX_EXACT_DECIMAL = 1_000_000_000_000_000L;

  private FieldValues() {}

  /** Sets a cell from {@code text}, or throws a {@link MalformedDataException} that names both. */
  public static void parseCell(Columns target, int fieldIndex, int rowIndex, String text) {
    parseCell(target, fieldIndex, rowIndex, text.toCharArray(), 0, text.length());
  }

  /** Returns a cell as text that {@link #parseCell} accepts. */
  public static String formatCell(Columns source, int fieldIndex, int rowIndex) {
    long value = source.getLong(fieldIndex, rowIndex);
    return switch (source.getSchema().getField(fieldIndex).type()) {
      case INTEGER -> Long.toString(value);
      case TIMESTAMP -> Instant.ofEpochMilli(value).toString();
      case DATE -> LocalDate.ofEpochDay(value).toString();
      case DIGITS -> Digits.decodeDigits(value);
      case STRING -> source.getString(fieldIndex, rowIndex);
    };
  }

  /** Sets a cell from the characters in {@code [start, end)}. */
  static void parseCell(
      Columns target, int fieldIndex, int rowIndex, char[] text, int start, int end) {
    Field field = target.getSchema().getField(fieldIndex);
    if (field.type() == FieldType.STRING) {
      String value = new String(text, start, end - start);
      target.setString(fieldIndex, rowIndex, value);
      if (!field.accepts(target.getUtf8(fieldIndex, rowIndex).length())) {
        throw createValueError(field, value);
      }
      return;
    }
    int first = findValueStart(text, start, end);
    int limit = findValueEnd(text, first, end);
    long value;
    try {
      value = first == limit && field.optional() ? 0 : parseValue(field, text, first, limit);
    } catch (NumberFormatException | ArithmeticException | DateTimeException invalid) {
      throw createValueError(field, new String(text, start, end - start));
    }
    target.setLong(fieldIndex, rowIndex, value);
  }

  /** Returns the index after the leading padding of {@code [start, end)}. */
  static int findValueStart(char[] text, int start, int end) {
    int index = start;
    while (index < end && isPadding(text[index])) {
      index++;
    }
    return index;
  }

  /** Returns the index of the trailing padding of {@code [start, end)}. */
  static int findValueEnd(char[] text, int start, int end) {
    int index = end;
    while (index > start && isPadding(text[index - 1])) {
      index--;
    }
    return index;
  }

  static boolean isPadding(char character) {
    return character == ' ' || character == '\t' || character == '\u00a0';
  }

  static MalformedDataException createValueError(Field field, String value) {
    String hint =
        SCIENTIFIC_NOTATION.matcher(abbreviateText(value)).matches()
            ? "; scientific notation loses digits, so export the column as text"
            : "";
    return new MalformedDataException(
        "%s=%s must be %s%s".formatted(field.name(), quoteText(value), describeType(field), hint));
  }

  /** Quotes input for an error message: bounded, and without control characters. */
  static String quoteText(String text) {
    return '"' + abbreviateText(text).replaceAll("[\\p{Cc}\\p{Cf}]", "?") + '"';
  }

  private static String abbreviateText(String text) {
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }

  private static long parseValue(Field field, char[] text, int start, int end) {
    long value =
        switch (field.type()) {
          case DIGITS -> parseDigits(text, start, end);
          case DATE -> LocalDate.parse(new String(text, start, end - start)).toEpochDay();
          case TIMESTAMP ->
              Timestamps.startsWithDate(text, start, end)
                  ? Timestamps.parseEpochMillis(text, start, end)
                  : parseInteger(text, start, end);
          case INTEGER, STRING -> parseInteger(text, start, end);
        };
    if (!field.accepts(value)) {
      throw new NumberFormatException("out of range");
    }
    return value;
  }

  private static long parseDigits(char[] text, int start, int end) {
    if (start == end || end - start > Digits.MAX_LENGTH) {
      throw new NumberFormatException("digit count");
    }
    return appendDigits(1, text, start, end);
  }

  private static long parseInteger(char[] text, int start, int end) {
    int pointIndex = end - 1;
    while (pointIndex > start && text[pointIndex] == '0') {
      pointIndex--;
    }
    if (pointIndex > start && pointIndex < end - 1 && text[pointIndex] == '.') {
      return parseWholeDecimal(text, start, pointIndex, end);
    }
    boolean plain = start < end && end - start <= Digits.MAX_LENGTH && text[start] > '-';
    return plain
        ? appendDigits(0, text, start, end)
        : Long.parseLong(new String(text, start, end - start));
  }

  /** Parses {@code 10.0}, as tools that hold integers in floating point write them. */
  private static long parseWholeDecimal(char[] text, int start, int pointIndex, int end) {
    long value = Long.parseLong(new String(text, start, pointIndex - start));
    boolean mayBeGrouped = end - pointIndex - 1 == 3 && value != 0 && Math.abs(value) < 1000;
    if (mayBeGrouped || value <= -MAX_EXACT_DECIMAL || value >= MAX_EXACT_DECIMAL) {
      throw new NumberFormatException("ambiguous or rounded");
    }
    return value;
  }

  /** Returns {@code prefix} followed by at most 18 ASCII digits. */
  static long appendDigits(long prefix, char[] text, int start, int end) {
    long value = prefix;
    for (int index = start; index < end; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        throw new NumberFormatException("not a digit");
      }
      value = value * 10 + digit;
    }
    return value;
  }

  private static String describeType(Field field) {
    return switch (field.type()) {
      case INTEGER -> "an integer from %d to %d".formatted(field.minimum(), field.maximum());
      case TIMESTAMP ->
          "ISO 8601 with an offset, such as 2026-01-31T23:59:59Z, or epoch milliseconds";
      case DATE -> "a date written YYYY-MM-DD";
      case DIGITS -> "1 to %d digits".formatted(Digits.MAX_LENGTH);
      case STRING -> "text of at most %d UTF-8 bytes".formatted(field.maximum());
    };
  }
}
