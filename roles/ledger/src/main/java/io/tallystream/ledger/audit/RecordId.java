package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;

/** The id of an input record. */
record RecordId(long siteId, long streamId, long sequence) {
  /** Returns the id in the first three fields of a row. */
  static RecordId readRow(Columns rows, int row) {
    return new RecordId(rows.getLong(0, row), rows.getLong(1, row), rows.getLong(2, row));
  }
}
