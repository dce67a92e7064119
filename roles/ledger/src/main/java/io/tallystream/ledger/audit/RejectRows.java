package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Schema;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.RejectFilter;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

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
  private final Set<RecordId> uncountedIds;

  RejectRows(PartitionRows entry, Schema rejectSchema, AuditState state) {
    this.entry = entry;
    this.state = state;
    rows = EncodedRowsCodec.decodeRows(entry.getRows(), rejectSchema);
    reasons = new ReasonReader(rows);
    uncountedIds = readUncountedIds(entry);
    dismissals =
        state.listDismissals().stream()
            .filter(filter -> RejectFilters.coversBatch(filter, entry.getBatch()))
            .toList();
  }

  private static Set<RecordId> readUncountedIds(PartitionRows entry) {
    Set<RecordId> ids = new HashSet<>();
    RunList runs =
        entry.getUncountedRuns().isEmpty()
            ? new RunList()
            : RunList.decodeRuns(entry.getUncountedRuns());
    for (int run = 0; run < runs.getRunCount(); run++) {
      ids.add(new RecordId(runs.getSiteId(run), runs.getStreamId(run), runs.getFirstSequence(run)));
    }
    return ids;
  }

  long getSiteId(int row) {
    return rows.getLong(0, row);
  }

  String getReason(int row) {
    return reasons.getReason(row);
  }

  boolean isPartlyCounted(int row) {
    return PartialRejects.isPartial(getReason(row))
        && !uncountedIds.contains(RecordId.readRow(rows, row));
  }

  /** Returns whether the correction of a partly counted record counts only its missing part. */
  boolean isCompletable(int row) {
    return entry.getPlanVersion() >= 5 && CompletionIds.findStreamId(getReason(row)).isPresent();
  }

  CorrectionIds.CorrectionId deriveCorrectionId(int row) {
    return deriveCorrectionId(row, entry.getPlanVersion());
  }

  /** The correction of a rejected completion is a completion of the same part. */
  private OptionalLong findCompletionStreamId(int row) {
    String reason = getReason(row);
    OptionalLong namedId =
        isPartlyCounted(row) ? CompletionIds.findStreamId(reason) : OptionalLong.empty();
    long streamId = rows.getLong(1, row);
    return namedId.isEmpty()
            && CompletionIds.isCompletionStream(streamId)
            && !CorrectionIds.isReusedId(reason)
        ? OptionalLong.of(streamId)
        : namedId;
  }

  private CorrectionIds.CorrectionId deriveCorrectionId(int row, int planVersion) {
    OptionalLong completionStreamId =
        planVersion >= 5 ? findCompletionStreamId(row) : OptionalLong.empty();
    if (completionStreamId.isPresent()) {
      RecordId id = RecordId.readRow(rows, row);
      return CompletionIds.deriveId(completionStreamId.getAsLong(), id.streamId(), id.sequence());
    }
    if (planVersion < 3 || !isPartlyCounted(row)) {
      return CorrectionIds.deriveId(rows, row, planVersion);
    }
    RecordId id = RecordId.readRow(rows, row);
    String reason = getReason(row);
    return CorrectionIds.derivePartialId(
        id.streamId(),
        id.sequence(),
        PartialRejects.isPart(reason) ? 0 : PartialRejects.parseMissedWindowCount(reason));
  }

  /**
   * A fork may have abandoned a batch of an earlier plan version with this reject, whose export is
   * still valid.
   */
  private boolean isCorrected(int row) {
    return hasCorrection(row, entry.getPlanVersion())
        || (entry.getPlanVersion() >= 5 && isPartlyCounted(row) && hasCorrection(row, 4))
        || (entry.getPlanVersion() >= 3 && isPartlyCounted(row) && hasCorrection(row, 2))
        || (entry.getPlanVersion() != 0 && hasCorrection(row, 0));
  }

  private boolean hasCorrection(int row, int planVersion) {
    CorrectionIds.CorrectionId id = deriveCorrectionId(row, planVersion);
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
