package io.tallystream.engine;

/**
 * Which parts of a batch's output are encoded.
 *
 * @param minOmittedRowCount the fewest changed rows that the state's changes may stand for
 */
record OutputForm(boolean hasRows, boolean hasChanges, int minOmittedRowCount) {
  static final OutputForm NONE = new OutputForm(false, false, 0);
  static final OutputForm ROWS = new OutputForm(true, false, Integer.MAX_VALUE);

  /**
   * To derive omitted rows, the ledger keeps and reads an old image of the whole state. That pays
   * only if a batch changes one row in this many.
   */
  private static final int MAX_STATE_ROWS_PER_OMITTED_ROW = 256;

  static OutputForm withChanges(int minOmittedRowCount) {
    return new OutputForm(true, true, minOmittedRowCount);
  }

  boolean omitsRows(int changedRowCount, int stateRowCount) {
    return hasChanges
        && changedRowCount >= minOmittedRowCount
        && changedRowCount >= stateRowCount / MAX_STATE_ROWS_PER_OMITTED_ROW;
  }
}
