package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import java.io.IOException;
import java.time.Duration;

/** Reads the rejects of the visible batch that are neither corrected nor dismissed. */
public record OpenRejects(ClusterConfig config, Duration timeout) {
  /** Leaves out the rejects that may already be billed, which keep their own ids. */
  public long countUnbilledRejects(long siteId) throws IOException, InterruptedException {
    long count = 0;
    try (LedgerConnection.RowSource source =
        new LedgerConnection(config, timeout)
            .openUnarchivedRejects("/v1/rejects?site_id=" + siteId)) {
      for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
        int rejectedStreamField = AddedField.STREAM_ID.getIndex(page);
        for (int row = 0; row < page.getRowCount(); row++) {
          count += page.getLong(1, row) == page.getLong(rejectedStreamField, row) ? 0 : 1;
        }
      }
    }
    return count;
  }
}
