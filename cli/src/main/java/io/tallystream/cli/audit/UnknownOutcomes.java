package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The sites whose billed and rejected records cannot be counted apart. Release 0.1 counted a record
 * of a flatMap once for each partition that rejected it, and kept only the sums.
 */
final class UnknownOutcomes {
  private static final List<String> FIELD_NAMES = List.of("billed", "rejected");

  private UnknownOutcomes() {}

  /** Returns the sites that may have several rejects in the batches up to {@code lastBatch}. */
  static Set<Long> findSites(LedgerConnection ledger, LedgerConnection.Table totals, long lastBatch)
      throws InterruptedException {
    if (lastBatch == 0) {
      return Set.of();
    }
    long oldestBatch = totals.getLong("first_retained_batch", 0) - 1;
    LedgerConnection.Table sites =
        ledger.readTable(
            "/v1/audit/sites?batch=" + Math.min(totals.batch(), Math.max(lastBatch, oldestBatch)));
    return IntStream.range(0, sites.rows().getRowCount())
        .filter(row -> sites.getLong("rejected", row) > 1)
        .mapToObj(row -> sites.getLong("site_id", row))
        .collect(Collectors.toSet());
  }

  /** Returns {@code rows} with both counts as text, which is "unknown" in the selected rows. */
  static Columns replaceCounts(Columns rows, IntPredicate isUnknownRow) {
    List<Field> fields =
        rows.getSchema().fields().stream()
            .map(field -> FIELD_NAMES.contains(field.name()) ? Field.ofString(field.name()) : field)
            .toList();
    Columns result = new Columns(new Schema(fields), rows.getRowCount());
    for (int row = result.addRows(rows.getRowCount()); row < rows.getRowCount(); row++) {
      for (int field = 0; field < fields.size(); field++) {
        if (FIELD_NAMES.contains(fields.get(field).name())) {
          result.setString(
              field,
              row,
              isUnknownRow.test(row) ? "unknown" : Long.toString(rows.getLong(field, row)));
        } else {
          result.copyCell(field, row, rows, field, row);
        }
      }
    }
    return result;
  }
}
