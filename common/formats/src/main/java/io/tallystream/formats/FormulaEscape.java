package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import java.util.regex.Pattern;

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

  /**
   * A spreadsheet whose separator is a semicolon ignores the quotes of comma-separated values, so
   * it also starts a cell inside a value.
   */
  private static final String INNER_CELL_START = "(?<=[;\r\n])";

  private static final String FORMULA_AHEAD =
      "(?=['\"]*+[" + Pattern.quote(FORMULA_PREFIXES) + "])";
  private static final Pattern INNER_FORMULA = Pattern.compile(INNER_CELL_START + FORMULA_AHEAD);
  private static final Pattern INNER_ESCAPE =
      Pattern.compile(INNER_CELL_START + "'" + FORMULA_AHEAD);

  private FormulaEscape() {}

  /** Returns whether CSV needs {@link TextFormat#openRoundTripWriter} to keep these rows. */
  public static boolean needsMarkedColumns(Columns rows) {
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      boolean blank = true;
      for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        boolean text = rows.getSchema().getField(fieldIndex).type() == FieldType.STRING;
        String value = text ? rows.getString(fieldIndex, rowIndex) : "";
        if (!escapeValue(value, true).equals(value)) {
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
    String escaped = INNER_FORMULA.matcher(value).replaceAll("'");
    return needsEscape(value, reversible) ? "'" + escaped : escaped;
  }

  /** Reverses {@link #escapeValue}, and returns any value that it cannot produce unchanged. */
  static String unescapeValue(String value) {
    String unescaped = INNER_ESCAPE.matcher(value).replaceAll("");
    return value.startsWith("'") && needsEscape(value, true) ? unescaped.substring(1) : unescaped;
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
