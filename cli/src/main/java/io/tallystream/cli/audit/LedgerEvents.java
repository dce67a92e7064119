package io.tallystream.cli.audit;

import io.tallystream.api.data.EventOutput;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.events.EventCursor;
import io.tallystream.protocol.events.EventFeed;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads one event output through {@code GET /v1/events}. */
public final class LedgerEvents implements EventFeed {
  interface PageVisitor {
    void visitPage(Page page) throws IOException;
  }

  private final LedgerConnection ledger;
  private final String path;

  public LedgerEvents(Supplier<ClusterConfig> config, Duration timeout, EventOutput output) {
    this(new LedgerConnection(config, timeout), output);
  }

  LedgerEvents(LedgerConnection ledger, EventOutput output) {
    this.ledger = ledger;
    path = "/v1/events?output_name=" + output.name();
  }

  Page readOldestPage() throws InterruptedException {
    return ledger.readEvents(path);
  }

  @Override
  public Page readPage(Optional<EventCursor> cursor, int eventLimit) throws InterruptedException {
    return ledger.readEvents(
        path
            + "&limit="
            + eventLimit
            + cursor.map(start -> "&cursor=" + start.formatText()).orElse(""));
  }

  @Override
  public EventCursor readBatchEnd(long batch) throws InterruptedException {
    return readFirstPage(batch, batch).cursor();
  }

  @Override
  public void waitForBatch(long batch) throws InterruptedException {
    ledger.waitForBatch(batch);
  }

  Page readFirstPage(long afterBatch, long lastBatch) throws InterruptedException {
    return ledger.readEvents(path + "&after_batch=" + afterBatch + "&batch=" + lastBatch);
  }

  /** Passes {@code first} and the following pages up to its last batch. */
  void visitPages(Page first, PageVisitor visitor) throws IOException, InterruptedException {
    visitor.visitPage(first);
    for (Page page = first; !page.isLast(); visitor.visitPage(page)) {
      page =
          ledger.readEvents(
              path + "&cursor=" + page.cursor().formatText() + "&batch=" + first.lastBatch());
    }
  }
}
