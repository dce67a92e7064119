package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The values that stand for the absent record of a source error in an export of rejects: each
 * field's valid value nearest to zero. A job upgrade can widen a range, so an export lists the
 * placeholders that are not zero.
 */
public final class PlaceholderValues {
  private static final String SOURCE_ERROR_PREFIX = "source_error: ";
  private static final String LIST_PREFIX = "placeholders: ";

  private PlaceholderValues() {}

  /** Returns whether a reject's sender reported an error instead of a record. */
  public static boolean isSourceError(String reason) {
    return reason.startsWith(SOURCE_ERROR_PREFIX);
  }

  /** Lists the fields from {@code firstField} to before {@code endField} that are not zero. */
  public static String formatList(Columns rows, int rowIndex, int firstField, int endField) {
    String entries =
        IntStream.range(firstField, endField)
            .filter(fieldIndex -> !isZero(rows, fieldIndex, rowIndex))
            .filter(fieldIndex -> rows.getSchema().getField(fieldIndex).type() != FieldType.STRING)
            .mapToObj(fieldIndex -> formatEntry(rows, fieldIndex, rowIndex))
            .collect(Collectors.joining(" "));
    return entries.isEmpty() ? "" : LIST_PREFIX + entries;
  }

  /**
   * Returns whether the first {@code fieldCount} fields of a row are unedited.
   *
   * @param list the row's result of {@link #formatList}; an export of release 0.4 has none
   * @param initialSchema the input schema of job version 0
   */
  static boolean hasOnlyPlaceholders(
      Columns rows, int rowIndex, int fieldCount, String list, Schema initialSchema) {
    List<String> entries = list.startsWith(LIST_PREFIX) ? List.of(list.split(" ")) : List.of();
    return IntStream.range(0, fieldCount)
        .allMatch(
            fieldIndex -> {
              Field field = rows.getSchema().getField(fieldIndex);
              return isZero(rows, fieldIndex, rowIndex)
                  || (field.type() != FieldType.STRING
                      && (rows.getLong(fieldIndex, rowIndex) == getPlaceholder(field)
                          || (entries.isEmpty()
                              && mayBeEarlierPlaceholder(
                                  field, rows.getLong(fieldIndex, rowIndex), initialSchema))
                          || entries.contains(formatEntry(rows, fieldIndex, rowIndex))));
            });
  }

  private static long getPlaceholder(Field field) {
    return Math.max(field.minimum(), Math.min(field.maximum(), 0));
  }

  /**
   * Ranges only widen, so each version's placeholder is between 0 and that of version 0. The first
   * range of an appended field is unknown.
   */
  private static boolean mayBeEarlierPlaceholder(Field field, long value, Schema initialSchema) {
    int initialIndex = initialSchema.findFieldIndex(field.name());
    if (initialIndex < 0) {
      return field.type() != FieldType.DIGITS;
    }
    long initialValue = getPlaceholder(initialSchema.getField(initialIndex));
    return Math.min(initialValue, 0) <= value && value <= Math.max(initialValue, 0);
  }

  /** A field that an upgrade has appended after the reject has the omitted value, 0. */
  private static boolean isZero(Columns rows, int fieldIndex, int rowIndex) {
    FieldType type = rows.getSchema().getField(fieldIndex).type();
    if (type == FieldType.STRING) {
      return rows.getUtf8(fieldIndex, rowIndex).length() == 0;
    }
    long value = rows.getLong(fieldIndex, rowIndex);
    return value == 0 || (type == FieldType.DIGITS && value == Digits.encodeDigits("0"));
  }

  private static String formatEntry(Columns rows, int fieldIndex, int rowIndex) {
    return rows.getSchema().getField(fieldIndex).name() + "=" + rows.getLong(fieldIndex, rowIndex);
  }
}
