package io.tallystream.cluster.node;

import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Delays a ledger shard's exit on SIGTERM until the next batch is visible. Publication pauses while
 * a shard restarts, and this way the restart overlaps the wait for the following batch.
 */
record LedgerShutdownHook(EventLoop eventLoop, LedgerReader reader) implements Runnable {
  /** Counted from the previous batch, and a little more than the default batch interval. */
  private static final long TIMEOUT_MILLIS = 1_200;

  static void registerHook(EventLoop eventLoop, LedgerReader reader) {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(new LedgerShutdownHook(eventLoop, reader), "ledger-shutdown"));
  }

  @Override
  public void run() {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    eventLoop.execute(
        () ->
            reader.readStatus(
                status ->
                    reader.waitForBatch(
                        status.visibleBatch() + 1,
                        Math.max(0, TIMEOUT_MILLIS - reader.getMillisSincePublish()),
                        laterStatus -> finished.complete(true),
                        failure -> finished.complete(false)),
                failure -> finished.complete(false)));
    finished.completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }
}
