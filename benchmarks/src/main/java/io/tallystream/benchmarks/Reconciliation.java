package io.tallystream.benchmarks;

import io.tallystream.benchmarks.check.ManifestAudit;
import io.tallystream.benchmarks.check.TotalsChecker;
import io.tallystream.benchmarks.check.Violations;
import io.tallystream.benchmarks.traffic.RecordRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The comparison of a run's acknowledgement log with the ledger's manifests and totals. */
record Reconciliation(
    long acknowledgedRecords,
    long checkedKeys,
    long wrongKeys,
    long lostRecords,
    long doubleCountedRecords) {

  /** Compares {@code run} with the ledger; without a {@code checker}, only with its manifests. */
  static Reconciliation reconcileRun(
      LoadRun.Observations run, @Nullable TotalsChecker checker, Violations violations) {
    ManifestAudit audit = run.audit();
    List<RecordRange> acknowledged = run.listAcknowledgedRanges();
    long missingRecords = audit.countMissingRecords(acknowledged);
    if (audit.getUnavailableManifestCount() > 0 && checker != null) {
      // The missing records may be in the unavailable manifests, so only the totals can tell.
      missingRecords = 0;
    } else if (missingRecords > 0) {
      violations.addViolation(missingRecords + " acknowledged records are in no manifest");
    }
    TotalsChecker.Result totals = new TotalsChecker.Result(0, 0, 0, 0);
    if (checker != null) {
      checker.expectRecords(run.model().getGenerator(), audit.listBillableRanges(acknowledged));
      totals = checker.compareTotals();
    }
    return new Reconciliation(
        acknowledged.stream().mapToLong(RecordRange::getRecordCount).sum(),
        totals.checkedKeys(),
        totals.wrongKeys(),
        Math.max(missingRecords, totals.lostRecords()),
        Math.max(audit.getRepeatedRecords(), totals.doubleCountedRecords()));
  }

  boolean isExact() {
    return wrongKeys == 0 && lostRecords == 0 && doubleCountedRecords == 0;
  }
}
