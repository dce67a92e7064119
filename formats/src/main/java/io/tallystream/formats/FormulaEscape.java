package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;

/**
 * Keeps a spreadsheet from evaluating a CSV value, by a leading apostrophe. A reader removes it
 * only from an export of rejects, or from a column whose name starts with an apostrophe too.
 */
public final class FormulaEscape {
  /** The field that marks an export of rejects. */
  public static final String REJECT_EXPORT_FIELD = "rejected_batch";

  /** What a decoder produces for invalid bytes. */
  static final char REPLACEMENT_CHARACTER = '\ufffd';

  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  private FormulaEscape() {}

  /** Returns whether CSV needs {@link TextFormat#openRoundTripWriter} to keep these rows. */
  public static boolean needsMarkedColumns(Columns rows) {
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      boolean blank = true;
      for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        boolean text = rows.getSchema().getField(fieldIndex).type() == FieldType.STRING;
        String value = text ? rows.getString(fieldIndex, rowIndex) : "";
        if (needsEscape(value, true)) {
          return true;
        }
        blank =
            blank
                && text
                && value.chars().allMatch(character -> FieldValues.isPadding((char) character));
      }
      if (blank) {
        return true;
      }
    }
    return false;
  }

  static String markColumnName(String name) {
    return "'" + name;
  }

  static boolean isMarkedColumnName(String name) {
    return name.strip().startsWith("'");
  }

  static String unmarkColumnName(String name) {
    return isMarkedColumnName(name) ? name.strip().substring(1) : name;
  }

  /**
   * Returns {@code value} as it is written.
   *
   * @param reversible whether a reader removes the escape. It then also tells a {@link
   *     #REPLACEMENT_CHARACTER} of the value from a decoder's.
   */
  static String escapeValue(String value, boolean reversible) {
    return needsEscape(value, reversible) ? "'" + value : value;
  }

  /** Reverses {@link #escapeValue}, and returns any value that it cannot produce unchanged. */
  static String unescapeValue(String value) {
    return value.startsWith("'") && needsEscape(value, true) ? value.substring(1) : value;
  }

  private static boolean needsEscape(String value, boolean reversible) {
    return isFormula(value) || (reversible && value.indexOf(REPLACEMENT_CHARACTER) >= 0);
  }

  /** Skips apostrophes, so that a value that only looks escaped is escaped too. */
  private static boolean isFormula(String value) {
    int index = 0;
    while (index < value.length() && value.charAt(index) == '\'') {
      index++;
    }
    return index < value.length() && FORMULA_PREFIXES.indexOf(value.charAt(index)) >= 0;
  }
}
