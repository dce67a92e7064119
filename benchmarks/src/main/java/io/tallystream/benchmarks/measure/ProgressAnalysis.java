package io.tallystream.benchmarks.measure;

import io.tallystream.benchmarks.check.ManifestAudit.VisibleBatch;
import io.tallystream.benchmarks.feed.FeedLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** Derives stalls, acknowledgement gaps and backlog times from the timelines of a run. */
public final class ProgressAnalysis {
  /** A time without progress while records waited. */
  public record Stall(long startMillis, long endMillis) {
    public long getDurationMillis() {
      return endMillis - startMillis;
    }

    public boolean overlaps(long fromMillis, long toMillis) {
      return endMillis > fromMillis && startMillis < toMillis;
    }
  }

  private final long[] scheduledByBucket;
  private final long[] acknowledgedByBucket;
  private final List<VisibleBatch> batches;

  public ProgressAnalysis(List<FeedLog> logs, List<VisibleBatch> batches) {
    int bucketCount =
        logs.stream()
            .mapToInt(
                log -> Math.max(log.scheduledByBucket().length, log.acknowledgedByBucket().length))
            .max()
            .orElse(0);
    scheduledByBucket = sumBuckets(logs, FeedLog::scheduledByBucket, bucketCount);
    acknowledgedByBucket = sumBuckets(logs, FeedLog::acknowledgedByBucket, bucketCount);
    this.batches = batches;
  }

  /** Returns the records that were first acknowledged at times that {@code included} accepts. */
  public long countAcknowledged(LongPredicate included) {
    long recordCount = 0;
    for (int bucket = 0; bucket < acknowledgedByBucket.length; bucket++) {
      recordCount += included.test(getMillis(bucket)) ? acknowledgedByBucket[bucket] : 0;
    }
    return recordCount;
  }

  /** Returns the records per second that became visible in the given time. */
  public long computeVisibleRate(long fromMillis, long toMillis) {
    return Math.round(
        (interpolateVisibleCount(toMillis) - interpolateVisibleCount(fromMillis))
            * 1000
            / (toMillis - fromMillis));
  }

  /** Spreads each batch over the time since the previous one. */
  private double interpolateVisibleCount(long timeMillis) {
    double recordCount = 0;
    long previousMillis = 0;
    for (VisibleBatch batch : batches) {
      if (batch.visibleMillis() > timeMillis) {
        return recordCount
            + (double) batch.recordCount()
                * (timeMillis - previousMillis)
                / (batch.visibleMillis() - previousMillis);
      }
      recordCount += (double) batch.recordCount();
      previousMillis = batch.visibleMillis();
    }
    return recordCount;
  }

  /** Returns the time before each batch in which acknowledged records were not visible. */
  public List<Stall> listVisibilityStalls() {
    return listWaits(true);
  }

  /**
   * Returns for each batch the time since the cluster acknowledged more records than were visible
   * before that batch. It is the longest wait of a record if records become visible in order.
   */
  public List<Stall> listAcknowledgedWaits() {
    return listWaits(false);
  }

  private List<Stall> listWaits(boolean sincePreviousBatch) {
    List<Stall> stalls = new ArrayList<>();
    long visibleRecords = 0;
    long previousMillis = 0;
    long earlierAcknowledged = 0;
    int bucket = 0;
    for (VisibleBatch batch : batches) {
      while (bucket < acknowledgedByBucket.length
          && earlierAcknowledged + acknowledgedByBucket[bucket] <= visibleRecords) {
        earlierAcknowledged += acknowledgedByBucket[bucket++];
      }
      long startMillis = Math.max(sincePreviousBatch ? previousMillis : 0, getMillis(bucket));
      if (startMillis < batch.visibleMillis()) {
        stalls.add(new Stall(startMillis, batch.visibleMillis()));
      }
      visibleRecords += batch.recordCount();
      previousMillis = batch.visibleMillis();
    }
    return stalls;
  }

  /** Returns the times in which records were due and no site received an acknowledgement. */
  public List<Stall> listAcknowledgementGaps() {
    List<Stall> gaps = new ArrayList<>();
    long waitingRecords = 0;
    int gapStartBucket = 0;
    for (int bucket = 0; bucket < acknowledgedByBucket.length; bucket++) {
      if (waitingRecords <= 0) {
        gapStartBucket = bucket;
      }
      if (acknowledgedByBucket[bucket] > 0 || bucket == acknowledgedByBucket.length - 1) {
        gaps.add(new Stall(getMillis(gapStartBucket), getMillis(bucket)));
        gapStartBucket = bucket;
      }
      waitingRecords += scheduledByBucket[bucket] - acknowledgedByBucket[bucket];
    }
    return gaps;
  }

  /** Returns how long after {@code timeMillis} the last record due before it became visible. */
  public long getBacklogClearMillis(long timeMillis) {
    return batches.stream()
        .filter(batch -> batch.oldestScheduledMillis() < timeMillis)
        .mapToLong(batch -> Math.max(0, batch.visibleMillis() - timeMillis))
        .max()
        .orElse(0);
  }

  private static long getMillis(int bucket) {
    return (long) bucket * FeedLog.BUCKET_MILLIS;
  }

  private static long[] sumBuckets(
      List<FeedLog> logs, Function<FeedLog, long[]> selector, int bucketCount) {
    long[] sums = new long[bucketCount];
    for (FeedLog log : logs) {
      long[] buckets = Arrays.copyOf(selector.apply(log), bucketCount);
      Arrays.setAll(sums, bucket -> sums[bucket] + buckets[bucket]);
    }
    return sums;
  }
}
