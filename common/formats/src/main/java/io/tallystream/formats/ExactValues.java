package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.math.BigDecimal;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The last column of a CSV export of rejects. It repeats, as text, the values that a spreadsheet
 * changes by reading them as numbers, so that a reader can tell such a change from a correction.
 */
final class ExactValues {
  private static final String COLUMN_NAME = "reject_exact_values";
  private static final Pattern COLUMN_NAME_PATTERN =
      Pattern.compile(COLUMN_NAME + "_*", Pattern.CASE_INSENSITIVE);

  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,64}(?:\\.\\d{1,64})?(?<exponent>[eE][+-]?\\d{1,3})?");
  private static final Pattern ENTRY = Pattern.compile("\\G(\\w+)=(" + NUMBER + ")(?: |$)");

  /** A spreadsheet keeps this many significant digits. */
  private static final int EXACT_DIGIT_COUNT = 15;

  private static final Pattern EXACT_INTEGER = Pattern.compile("0|-?[1-9]\\d{0,14}");

  /** A longer integer is written in scientific notation, which only a string field accepts. */
  private static final Pattern SHORT_INTEGER = Pattern.compile("0|-?[1-9]\\d{0,10}");

  private ExactValues() {}

  /** Returns a name that no field of {@code schema} has. */
  static String selectColumnName(Schema schema) {
    String name = COLUMN_NAME;
    while (schema.findFieldIndex(name) >= 0) {
      name += "_";
    }
    return name;
  }

  static boolean isColumnName(String name) {
    return COLUMN_NAME_PATTERN.matcher(name.strip()).matches();
  }

  /** Returns the column's cell for a row whose leading {@code values} have {@code schema}. */
  static String formatCell(Schema schema, String[] values) {
    StringJoiner cell = new StringJoiner(" ");
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      String value = values[fieldIndex];
      Pattern unchanged = field.type() == FieldType.STRING ? SHORT_INTEGER : EXACT_INTEGER;
      if (NUMBER.matcher(value).matches() && !unchanged.matcher(value).matches()) {
        cell.add(field.name() + "=" + value);
      }
    }
    return cell.toString();
  }

  /** Throws if a value of the row differs from that in {@code cell} only by zeros or rounding. */
  static void checkRow(String cell, Schema schema, Columns rows, int rowIndex) {
    for (Matcher entry = ENTRY.matcher(cell.strip()); entry.find(); ) {
      int fieldIndex = schema.findFieldIndex(entry.group(1));
      if (fieldIndex < 0) {
        continue;
      }
      String value = FieldValues.formatCell(rows, fieldIndex, rowIndex);
      if (!value.equals(entry.group(2)) && isSameNumber(value, new BigDecimal(entry.group(2)))) {
        throw new MalformedDataException(
            "%s=%s was exported as %s, so a spreadsheet has rounded it or dropped its zeros; import every column as text, or empty the row's %s if the change is intended"
                .formatted(entry.group(1), value, entry.group(2), COLUMN_NAME));
      }
    }
  }

  private static boolean isSameNumber(String value, BigDecimal exported) {
    Matcher number = NUMBER.matcher(value.replace(',', '.'));
    if (!number.matches()) {
      return false;
    }
    BigDecimal parsed = new BigDecimal(number.group());
    BigDecimal tolerance =
        number.group("exponent") == null
            ? exported.abs().movePointLeft(EXACT_DIGIT_COUNT - 1)
            : parsed.ulp();
    return parsed.subtract(exported).abs().compareTo(tolerance) <= 0;
  }
}
