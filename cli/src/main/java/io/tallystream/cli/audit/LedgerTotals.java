package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.cluster.admin.job.LookupTableReader;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.metering.admin.CycleDayUpload;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Scans the totals of the visible batch. */
public record LedgerTotals(ClusterConfig config, Duration timeout)
    implements CycleDayUpload.TotalsReader {
  @Override
  public void readTotals(LookupTableReader.RowConsumer consumer) throws IOException {
    try (LedgerConnection.RowSource source =
        new LedgerConnection(config, timeout).openRows("/v1/totals")) {
      for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
        consumer.acceptRows(page);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading /v1/totals");
    }
  }
}
