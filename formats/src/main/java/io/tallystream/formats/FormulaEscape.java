package io.tallystream.formats;

/** Keeps a spreadsheet from evaluating a CSV value, by a leading apostrophe that can be removed. */
public final class FormulaEscape {
  /** The field that marks an export of rejects, the only output that is also input. */
  public static final String REJECT_EXPORT_FIELD = "rejected_batch";

  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  private FormulaEscape() {}

  static String escapeValue(String value) {
    return isFormula(value) ? "'" + value : value;
  }

  /** Reverses {@link #escapeValue}, and returns any value that it cannot produce unchanged. */
  static String unescapeValue(String value) {
    return value.startsWith("'") && isFormula(value) ? value.substring(1) : value;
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
