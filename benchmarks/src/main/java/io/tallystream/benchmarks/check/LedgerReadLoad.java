package io.tallystream.benchmarks.check;

import io.tallystream.api.data.Digits;
import io.tallystream.benchmarks.feed.FeedLog;
import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.benchmarks.workload.Workload.LedgerReads;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/** Reads totals during a run, and checks that no subscriber's record count goes back. */
public final class LedgerReadLoad {
  /** The number of threads that should run {@link #lookUpSubscribers}. */
  public static final int LOOKUP_THREAD_COUNT = 4;

  /** Every second lookup is for one of this many most popular subscribers. */
  private static final int TRACKED_SUBSCRIBER_COUNT = 1000;

  private final LedgerClient ledger;
  private final LedgerReads reads;
  private final TrafficModel model;
  private final RunClock clock;
  private final Violations violations;
  private final Histogram lookupLatencies = FeedLog.createHistogram();
  private final AtomicLong scanCount = new AtomicLong();
  private final AtomicLong failedReadCount = new AtomicLong();

  public LedgerReadLoad(
      LedgerClient ledger,
      LedgerReads reads,
      TrafficModel model,
      RunClock clock,
      Violations violations) {
    this.ledger = ledger;
    this.reads = reads;
    this.model = model;
    this.clock = clock;
    this.violations = violations;
  }

  /** Sends one thread's share of the lookups, open loop, until the last phase ends. */
  public void lookUpSubscribers(int threadIndex) throws InterruptedException {
    Random random = new Random(model.getTraffic().seed() + threadIndex);
    int subscriberCount = model.getTraffic().subscribers().count();
    long[] lastCountsByRank = new long[Math.min(subscriberCount, TRACKED_SUBSCRIBER_COUNT)];
    long endMillis = model.getTraffic().getDurationMillis();
    long lookupCount = reads.lookupsPerSecond() * endMillis / 1000;
    for (long index = threadIndex; index < lookupCount; index += LOOKUP_THREAD_COUNT) {
      long scheduledMillis = index * 1000 / reads.lookupsPerSecond();
      clock.sleepUntil(scheduledMillis);
      int rank = random.nextInt(random.nextBoolean() ? lastCountsByRank.length : subscriberCount);
      String subscriberId = Digits.decodeDigits(model.getSubscriberIds().getId(rank));
      AtomicLong recordCount = new AtomicLong();
      try (InputStream body = ledger.openTotals(index, "?subscriber_id=" + subscriberId)) {
        TotalsRow.readRows(body, row -> recordCount.addAndGet(row.recordCount));
      } catch (IOException unavailable) {
        failedReadCount.incrementAndGet();
        continue;
      }
      recordLookup(scheduledMillis);
      if (rank < lastCountsByRank.length) {
        if (recordCount.get() < lastCountsByRank[rank]) {
          violations.addViolation(
              "record_count of subscriber_id=%s went back from %d to %d"
                  .formatted(subscriberId, lastCountsByRank[rank], recordCount.get()));
        }
        lastCountsByRank[rank] = recordCount.get();
      }
    }
  }

  /** Reads all totals repeatedly, with the scan interval between scans, until the phases end. */
  public void scanTotals() throws InterruptedException {
    while (reads.scanIntervalMillis() > 0) {
      Thread.sleep(reads.scanIntervalMillis());
      if (clock.getMillis() >= model.getTraffic().getDurationMillis()) {
        return;
      }
      try (InputStream body = ledger.openTotals(scanCount.get(), "")) {
        body.transferTo(OutputStream.nullOutputStream());
        scanCount.incrementAndGet();
      } catch (IOException unavailable) {
        failedReadCount.incrementAndGet();
      }
    }
  }

  public synchronized Histogram getLookupLatencies() {
    return lookupLatencies.copy();
  }

  public long getScanCount() {
    return scanCount.get();
  }

  public long getFailedReadCount() {
    return failedReadCount.get();
  }

  private synchronized void recordLookup(long scheduledMillis) {
    if (model.isSteady(scheduledMillis)) {
      lookupLatencies.recordValue(Math.max(0, clock.getMillis() - scheduledMillis));
    }
  }
}
