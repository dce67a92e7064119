package io.tallystream.benchmarks.check;

import io.tallystream.benchmarks.feed.RunClock;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Watches the ledger as an outside reader. {@link #pollStatus} notes when each batch becomes
 * visible; {@link #readManifests} runs on another thread, so that it does not delay those times.
 */
public final class LedgerObserver {
  private static final long POLL_MILLIS = 10;
  private static final long RETRY_MILLIS = 100;
  private static final int MAX_UNREAD_BATCH_COUNT = 1 << 20;

  private record Sighting(long batch, long visibleMillis) {}

  private final LedgerClient ledger;
  private final ManifestAudit audit;
  private final Violations violations;
  private final RunClock clock;
  private final BlockingQueue<Sighting> sightings =
      new LinkedBlockingQueue<>(MAX_UNREAD_BATCH_COUNT);
  private final Map<String, Long> rejectedWrites = new TreeMap<>();
  private final Map<String, Long> lastCountsByKind = new TreeMap<>();
  private volatile long visibleBatch;
  private volatile long auditedBatch;
  private volatile long lastAdvanceMillis;

  public LedgerObserver(
      LedgerClient ledger,
      LedgerClient.Status initialStatus,
      ManifestAudit audit,
      Violations violations,
      RunClock clock) {
    this.ledger = ledger;
    this.audit = audit;
    this.violations = violations;
    this.clock = clock;
    visibleBatch = initialStatus.visibleBatch();
    auditedBatch = visibleBatch;
    lastCountsByKind.putAll(initialStatus.rejectedWrites());
  }

  public long getVisibleBatch() {
    return visibleBatch;
  }

  /** Returns whether the audit has the manifest of every batch seen so far. */
  public boolean isAuditCurrent() {
    return auditedBatch == visibleBatch;
  }

  public long getLastAdvanceMillis() {
    return lastAdvanceMillis;
  }

  /** Returns the writes that the ledger rejected during the run, across its restarts. */
  public synchronized Map<String, Long> getRejectedWrites() {
    return new TreeMap<>(rejectedWrites);
  }

  /**
   * Polls the shards in turn until interrupted. A long poll costs the ledger less, but it would
   * miss a visible batch that goes back only briefly, so it is not for runs with faults.
   */
  public void pollStatus(boolean longPoll) throws InterruptedException {
    for (long pollIndex = 0; ; pollIndex++) {
      try {
        LedgerClient.Status status =
            longPoll
                ? ledger.waitForBatch(pollIndex, visibleBatch + 1)
                : ledger.fetchStatus(pollIndex);
        observeBatch(status.visibleBatch());
        if (pollIndex % ledger.getShardCount() == 0) {
          addRejectedWrites(status.rejectedWrites());
        }
      } catch (IOException unavailable) {
        // A stopped or recovering shard shows no batch, which the stall figures cover.
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Passes each visible batch's manifest to the audit until interrupted. */
  public void readManifests() throws InterruptedException {
    while (true) {
      Sighting sighting = sightings.take();
      fetchManifest(sighting.batch())
          .ifPresentOrElse(
              manifest -> audit.addManifest(manifest, sighting.visibleMillis()),
              () -> {
                violations.addViolation(
                    "the manifest of batch=%d is gone".formatted(sighting.batch()));
                audit.addUnavailableManifest(sighting.visibleMillis());
              });
      auditedBatch = sighting.batch();
    }
  }

  private void observeBatch(long batch) throws InterruptedException {
    if (batch < visibleBatch) {
      violations.addViolation(
          "visible_batch went back from %d to %d".formatted(visibleBatch, batch));
    } else if (batch > visibleBatch) {
      long firstNewBatch = visibleBatch + 1;
      lastAdvanceMillis = clock.getMillis();
      visibleBatch = batch;
      for (long newBatch = firstNewBatch; newBatch <= batch; newBatch++) {
        sightings.put(new Sighting(newBatch, lastAdvanceMillis));
      }
    }
  }

  private synchronized void addRejectedWrites(Map<String, Long> counts) {
    counts.forEach(
        (kind, count) -> {
          long lastCount = lastCountsByKind.getOrDefault(kind, 0L);
          rejectedWrites.merge(kind, count >= lastCount ? count - lastCount : count, Long::sum);
          lastCountsByKind.put(kind, count);
        });
  }

  private Optional<BatchManifest> fetchManifest(long batch) throws InterruptedException {
    for (long selector = batch; ; selector++) {
      try {
        return ledger.fetchManifest(selector, batch);
      } catch (IOException unavailable) {
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }
}
