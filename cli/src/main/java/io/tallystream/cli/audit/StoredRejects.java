package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the open rejects, and the corrected and dismissed ones that the ledger still stores. */
public record StoredRejects(ClusterConfig config, Duration timeout) {
  /**
   * Passes on pages of the export as of {@code batch} or later, which cover {@code ids}. Each row
   * has the id of its correction.
   */
  public void visitPages(RecordIdSet ids, long batch, Consumer<Columns> consumer)
      throws IOException, InterruptedException {
    List<Long> siteIds = ids.listStreams().stream().map(StreamKey::siteId).distinct().toList();
    if (siteIds.isEmpty()) {
      return;
    }
    LedgerConnection ledger = new LedgerConnection(config, timeout);
    ledger.waitUntilVisible(batch);
    String filter = siteIds.size() == 1 ? "&site_id=" + siteIds.get(0) : "";
    try (LedgerConnection.RowSource source =
        ledger.openUnarchivedRejects("/v1/rejects?include_closed=1&bill_anyway=1" + filter)) {
      for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
        consumer.accept(page);
      }
    }
  }

  /** Returns the number of each site's rejects since the first batch, including deleted ones. */
  public Map<Long, Long> readRejectCountsBySite() throws InterruptedException {
    return collectRejectCounts(new LedgerConnection(config, timeout).readTable("/v1/audit/sites"));
  }

  /** As {@link #readRejectCountsBySite}, up to {@code batch}, if the ledger retains that batch. */
  public Optional<Map<Long, Long>> findRejectCountsBySite(long batch) throws InterruptedException {
    LedgerConnection ledger = new LedgerConnection(config, timeout);
    return batch
            < Math.max(1, ledger.readTable("/v1/audit/totals").getLong("first_retained_batch", 0))
        ? Optional.empty()
        : Optional.of(collectRejectCounts(ledger.readTable("/v1/audit/sites?batch=" + batch)));
  }

  private static Map<Long, Long> collectRejectCounts(LedgerConnection.Table sites) {
    Map<Long, Long> countsBySite = new HashMap<>();
    for (int row = 0; row < sites.rows().getRowCount(); row++) {
      countsBySite.put(sites.getLong("site_id", row), sites.getLong("rejected", row));
    }
    return countsBySite;
  }
}
