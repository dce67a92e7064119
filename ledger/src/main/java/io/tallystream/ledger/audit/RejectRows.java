package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.RejectFilter;
import java.util.List;

/** The stored rejects of one batch and partition, and what has become of them as of a state. */
final class RejectRows {
  /** Only an open reject must be kept. No reject ever becomes open again. */
  enum Resolution {
    OPEN("open"),
    CORRECTED("corrected"),
    DISMISSED("dismissed");

    final String label;

    Resolution(String label) {
      this.label = label;
    }
  }

  final PartitionRows entry;
  final Columns rows;
  private final ReasonReader reasons;
  private final AuditState state;
  private final List<RejectFilter> dismissals;

  RejectRows(PartitionRows entry, Schema rejectSchema, AuditState state) {
    this.entry = entry;
    this.state = state;
    rows = EncodedRowsCodec.decodeRows(entry.getRows(), rejectSchema);
    reasons = new ReasonReader(rows);
    dismissals =
        state.listDismissals().stream()
            .filter(filter -> RejectFilters.coversBatch(filter, entry.getBatch()))
            .toList();
  }

  long getSiteId(int row) {
    return rows.getLong(0, row);
  }

  String getReason(int row) {
    return reasons.getReason(row);
  }

  CorrectionIds.CorrectionId deriveCorrectionId(int row) {
    return CorrectionIds.deriveId(rows, row, entry.getPlanVersion());
  }

  /**
   * A fork may have abandoned a batch of release 0.1 with this reject, whose export is still valid.
   */
  private boolean isCorrected(int row) {
    return hasCorrection(row, entry.getPlanVersion())
        || (entry.getPlanVersion() != 0 && hasCorrection(row, 0));
  }

  private boolean hasCorrection(int row, int planVersion) {
    CorrectionIds.CorrectionId id = CorrectionIds.deriveId(rows, row, planVersion);
    // A record under a shared id may correct the other reject, so both stay open until dismissed.
    return state.containsRecord(getSiteId(row), id.streamId(), id.sequence())
        && !(planVersion == 0
            && state.isSharedCorrectionStream(getSiteId(row), id.streamId(), entry.getBatch()));
  }

  Resolution getResolution(int row) {
    if (state.hasCorrections(getSiteId(row)) && isCorrected(row)) {
      return Resolution.CORRECTED;
    }
    for (int index = 0; index < dismissals.size(); index++) {
      if (RejectFilters.matchesRow(dismissals.get(index), rows, row)) {
        return Resolution.DISMISSED;
      }
    }
    return Resolution.OPEN;
  }
}
