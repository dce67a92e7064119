package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.CorrectionIds;

/** Decodes the reasons of a table of rejects, once for each run of rows that share their text. */
final class ReasonReader {
  private final Columns rejects;

  /** A cell of 0 is the empty string. */
  private long latestCell;

  private String latestReason = "";

  ReasonReader(Columns rejects) {
    this.rejects = rejects;
  }

  String getReason(int row) {
    long cell = rejects.getLong(rejects.getSchema().getFieldCount() - 1, row);
    if (cell != latestCell) {
      latestCell = cell;
      latestReason = CorrectionIds.getReason(rejects, row);
    }
    return latestReason;
  }
}
