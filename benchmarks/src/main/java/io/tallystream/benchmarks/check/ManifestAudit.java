package io.tallystream.benchmarks.check;

import io.tallystream.benchmarks.feed.FeedLog;
import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Checks that the manifests of one run are disjoint and hold only records that were sent, and
 * derives each record's send-to-visible latency from them. Thread-safe.
 */
public final class ManifestAudit {
  /**
   * A batch that held records of this run, or whose manifest was unavailable.
   *
   * @param oldestScheduledMillis the earliest scheduled send among its records
   */
  public record VisibleBatch(long visibleMillis, long recordCount, long oldestScheduledMillis) {}

  private final TrafficModel model;
  private final int partitionCount;
  private final Violations violations;
  private final IntervalSet[] visibleBySite;
  private final Histogram steadyLatencies = FeedLog.createHistogram();
  private final Histogram measuredLatencies = FeedLog.createHistogram();
  private final Histogram[] latenciesByPhase;
  private final List<VisibleBatch> batches = new ArrayList<>();
  private volatile long visibleRecords;
  private long repeatedRecords;
  private long excludedRecords;
  private long rejectedRecords;
  private long unavailableManifestCount;
  private long oldestScheduledMillis;

  public ManifestAudit(TrafficModel model, int partitionCount, Violations violations) {
    this.model = model;
    this.partitionCount = partitionCount;
    this.violations = violations;
    latenciesByPhase = new Histogram[model.getSchedule().getPhaseCount()];
    Arrays.setAll(latenciesByPhase, phase -> FeedLog.createHistogram());
    visibleBySite = new IntervalSet[model.getTraffic().siteCount()];
    Arrays.setAll(visibleBySite, site -> new IntervalSet());
  }

  /** Audits the manifest of a batch that a reader first saw at {@code visibleMillis}. */
  public synchronized void addManifest(BatchManifest manifest, long visibleMillis) {
    checkStructure(manifest);
    excludedRecords += manifest.duplicateCount();
    rejectedRecords += manifest.rejectedCount() + manifest.conflictCount();
    oldestScheduledMillis = Long.MAX_VALUE;
    long newRecordCount = 0;
    for (BatchManifest.Run run : manifest.runs()) {
      long streamIndex = run.streamId() - model.getPlan().firstStreamId();
      if (streamIndex >= 0 && streamIndex < model.getStreamCount()) {
        newRecordCount += addRun(manifest.batch(), run, (int) streamIndex, visibleMillis);
      }
    }
    if (newRecordCount > 0) {
      visibleRecords = getVisibleRecords() + newRecordCount;
      batches.add(new VisibleBatch(visibleMillis, newRecordCount, oldestScheduledMillis));
    }
  }

  /** Notes a batch whose manifest the ledger no longer had. */
  public synchronized void addUnavailableManifest(long visibleMillis) {
    unavailableManifestCount++;
    batches.add(new VisibleBatch(visibleMillis, 0, Long.MAX_VALUE));
  }

  /** Returns how many records of {@code ranges} are in no manifest. */
  public synchronized long countMissingRecords(List<RecordRange> ranges) {
    long missingCount = 0;
    for (RecordRange range : ranges) {
      for (Interval missing : visibleBySite[range.site()].listAbsent(range.start(), range.end())) {
        missingCount += missing.end() - missing.start();
      }
    }
    return missingCount;
  }

  /**
   * Returns the records that the totals must count: the acknowledged ones, and those that are in a
   * manifest although their acknowledgement never arrived.
   */
  public synchronized List<RecordRange> listBillableRanges(List<RecordRange> acknowledgedRanges) {
    IntervalSet[] billableBySite = new IntervalSet[visibleBySite.length];
    Arrays.setAll(billableBySite, site -> new IntervalSet());
    acknowledgedRanges.forEach(
        range -> billableBySite[range.site()].addInterval(range.start(), range.end()));
    List<RecordRange> ranges = new ArrayList<>();
    for (int site = 0; site < billableBySite.length; site++) {
      for (Interval visible : visibleBySite[site].listIntervals()) {
        billableBySite[site].addInterval(visible.start(), visible.end());
      }
      for (Interval billable : billableBySite[site].listIntervals()) {
        ranges.add(new RecordRange(site, billable.start(), billable.end()));
      }
    }
    return ranges;
  }

  public long getVisibleRecords() {
    return visibleRecords;
  }

  /** Returns how often a record appeared in a manifest after its first appearance. */
  public synchronized long getRepeatedRecords() {
    return repeatedRecords;
  }

  /** Returns the number of resent records that the plans excluded. */
  public synchronized long getExcludedRecords() {
    return excludedRecords;
  }

  public synchronized long getRejectedRecords() {
    return rejectedRecords;
  }

  public synchronized long getUnavailableManifestCount() {
    return unavailableManifestCount;
  }

  public synchronized List<VisibleBatch> listBatches() {
    return List.copyOf(batches);
  }

  /** Returns the latencies outside warm-up and outside the windows around faults. */
  public synchronized Histogram getSteadyLatencies() {
    return steadyLatencies.copy();
  }

  /** Returns all latencies outside warm-up. */
  public synchronized Histogram getMeasuredLatencies() {
    return measuredLatencies.copy();
  }

  /** Returns the latencies of all records that were scheduled in {@code phase}. */
  public synchronized Histogram getPhaseLatencies(int phase) {
    return latenciesByPhase[phase].copy();
  }

  private void checkStructure(BatchManifest manifest) {
    long runTotal = manifest.runs().stream().mapToLong(BatchManifest.Run::count).sum();
    if (runTotal != manifest.recordCount()) {
      violations.addViolation(
          "batch %d has record_count=%d, but its runs hold %d records"
              .formatted(manifest.batch(), manifest.recordCount(), runTotal));
    }
    int[] partitions =
        manifest.partitions().stream()
            .mapToInt(BatchManifest.Partition::partition)
            .sorted()
            .toArray();
    if (!Arrays.equals(partitions, IntStream.range(0, partitionCount).toArray())) {
      violations.addViolation(
          "batch %d does not list each of the %d partitions once"
              .formatted(manifest.batch(), partitionCount));
    }
  }

  /** Returns the number of records that became visible. */
  private long addRun(long batch, BatchManifest.Run run, int streamIndex, long visibleMillis) {
    int site = (int) run.siteId();
    if (run.siteId() < 0
        || run.siteId() >= visibleBySite.length
        || run.firstSequence() < 0
        || run.count() < 1
        || run.firstSequence()
            > model.getStreamStart(site, streamIndex + 1)
                - model.getStreamStart(site, streamIndex)
                - run.count()) {
      violations.addViolation("batch %d holds %s, which no site sent".formatted(batch, run));
      return 0;
    }
    long start = model.getStreamStart(site, streamIndex) + run.firstSequence();
    long newRecordCount = 0;
    for (Interval first : visibleBySite[site].listAbsent(start, start + run.count())) {
      newRecordCount += first.end() - first.start();
      model
          .getSchedule()
          .visitFrames(
              site,
              first.start(),
              first.end(),
              (scheduledMillis, recordCount) ->
                  recordLatency(scheduledMillis, visibleMillis, recordCount));
    }
    visibleBySite[site].addInterval(start, start + run.count());
    if (newRecordCount < run.count()) {
      repeatedRecords += run.count() - newRecordCount;
      violations.addViolation(
          "batch %d holds %s, which overlaps an earlier run".formatted(batch, run));
    }
    return newRecordCount;
  }

  private void recordLatency(long scheduledMillis, long visibleMillis, long recordCount) {
    oldestScheduledMillis = Math.min(oldestScheduledMillis, scheduledMillis);
    // A retransmit that is ahead of its original can be visible before the scheduled send.
    long latencyMillis = Math.max(0, visibleMillis - scheduledMillis);
    latenciesByPhase[model.getSchedule().findPhase(scheduledMillis)].recordValueWithCount(
        latencyMillis, recordCount);
    if (model.isMeasured(scheduledMillis)) {
      measuredLatencies.recordValueWithCount(latencyMillis, recordCount);
    }
    if (model.isSteady(scheduledMillis)) {
      steadyLatencies.recordValueWithCount(latencyMillis, recordCount);
    }
  }
}
