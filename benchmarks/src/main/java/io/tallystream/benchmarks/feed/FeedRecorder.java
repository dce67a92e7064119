package io.tallystream.benchmarks.feed;

import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Keeps the acknowledgement log and the latencies of one feed process. */
final class FeedRecorder {
  private final TrafficModel model;
  private final IntervalSet[] acknowledgedBySite;
  private final Histogram ackLatencies = FeedLog.createHistogram();
  private final Histogram sendLags = FeedLog.createHistogram();
  private final LongArrayList scheduledByBucket = new LongArrayList();
  private final LongArrayList acknowledgedByBucket = new LongArrayList();
  private long scheduledRecords;
  private long acknowledgedRecords;
  private long lastAcknowledgementMillis;

  FeedRecorder(TrafficModel model) {
    this.model = model;
    acknowledgedBySite = new IntervalSet[model.getTraffic().siteCount()];
  }

  long getScheduledRecords() {
    return scheduledRecords;
  }

  long getAcknowledgedRecords() {
    return acknowledgedRecords;
  }

  long getLastAcknowledgementMillis() {
    return lastAcknowledgementMillis;
  }

  /** Returns the lowest record index of {@code site} that is not acknowledged. */
  long findFirstUnacknowledged(int site) {
    return getAcknowledged(site).listAbsent(0, Long.MAX_VALUE).get(0).start();
  }

  void recordDueFrame(long scheduledMillis, long nowMillis, long recordCount) {
    scheduledRecords += recordCount;
    addToBucket(scheduledByBucket, scheduledMillis, recordCount);
    if (model.isMeasured(scheduledMillis)) {
      sendLags.recordValueWithCount(nowMillis - scheduledMillis, recordCount);
    }
  }

  /** Logs an acknowledgement. Only a record's first one counts in the figures. */
  void recordAcknowledgement(RecordRange range, long nowMillis) {
    lastAcknowledgementMillis = nowMillis;
    IntervalSet acknowledged = getAcknowledged(range.site());
    for (Interval first : acknowledged.listAbsent(range.start(), range.end())) {
      acknowledgedRecords += first.end() - first.start();
      addToBucket(acknowledgedByBucket, nowMillis, first.end() - first.start());
      model
          .getSchedule()
          .visitFrames(
              range.site(),
              first.start(),
              first.end(),
              (scheduledMillis, recordCount) -> {
                if (model.isSteady(scheduledMillis)) {
                  ackLatencies.recordValueWithCount(
                      Math.max(0, nowMillis - scheduledMillis), recordCount);
                }
              });
    }
    acknowledged.addInterval(range.start(), range.end());
  }

  FeedLog createLog(Map<String, Long> counters) {
    List<RecordRange> ranges = new ArrayList<>();
    for (int site = 0; site < acknowledgedBySite.length; site++) {
      for (Interval interval : getAcknowledged(site).listIntervals()) {
        ranges.add(new RecordRange(site, interval.start(), interval.end()));
      }
    }
    return new FeedLog(
        ranges,
        FeedLog.encodeHistogram(ackLatencies),
        FeedLog.encodeHistogram(sendLags),
        scheduledByBucket.toLongArray(),
        acknowledgedByBucket.toLongArray(),
        counters);
  }

  private IntervalSet getAcknowledged(int site) {
    if (acknowledgedBySite[site] == null) {
      acknowledgedBySite[site] = new IntervalSet();
    }
    return acknowledgedBySite[site];
  }

  private static void addToBucket(LongArrayList buckets, long timeMillis, long recordCount) {
    int index = (int) (timeMillis / FeedLog.BUCKET_MILLIS);
    while (buckets.size() <= index) {
      buckets.add(0L);
    }
    buckets.set(index, buckets.getLong(index) + recordCount);
  }
}
