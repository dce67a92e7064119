package io.tallystream.benchmarks.workload;

import java.util.List;

/**
 * What the sites send.
 *
 * @param eventTimeStartMillis the event time of the first record, or 0 for the time of the run
 */
public record Traffic(
    long seed,
    int siteCount,
    double siteZipfExponent,
    Subscribers subscribers,
    long frameIntervalMillis,
    double retransmitShare,
    Transport transport,
    long eventTimeStartMillis,
    Values values,
    List<Phase> phases) {

  /** The key space, and the popularity of its keys. */
  public record Subscribers(
      int count,
      double zipfExponent,
      int hotCount,
      double hotShare,
      IdPattern idPattern,
      int ratingGroupCount) {}

  /**
   * How much the values of the records vary, which decides how well they compress.
   *
   * @param uplinkShareSigma of the logit-normal share of the uplink, whose median is 15%
   * @param randomEventTimes whether event times are spread at random over the frame interval
   * @param sweepUsageDays the days of usage that each record of a sweep stands for, or 0
   */
  public record Values(double uplinkShareSigma, boolean randomEventTimes, double sweepUsageDays) {}

  /** A period of constant rate. */
  public record Phase(
      long durationMillis, long recordCount, SubscriberOrder subscriberOrder, boolean warmup) {
    public double getRecordsPerSecond() {
      return recordCount * 1000.0 / durationMillis;
    }
  }

  /** The distribution of subscriber ids over the 18-digit range. */
  public enum IdPattern {
    IMSI,
    STRIDED,
    RANDOM
  }

  /** How a phase selects subscribers. */
  public enum SubscriberOrder {
    ZIPF,
    SWEEP
  }

  /** The protocol from sites to receivers. */
  public enum Transport {
    BINARY,
    HTTP
  }

  public long getDurationMillis() {
    return phases.stream().mapToLong(Phase::durationMillis).sum();
  }

  public double getPeakRecordsPerSecond() {
    return phases.stream().mapToDouble(Phase::getRecordsPerSecond).max().orElse(0);
  }

  /** Returns the first record's event time in a run that starts at {@code startEpochMillis}. */
  public long getFirstEventTime(long startEpochMillis) {
    return eventTimeStartMillis != 0 ? eventTimeStartMillis : startEpochMillis;
  }

  /** Returns traffic that sends exactly one record for each subscriber and rating group. */
  public Traffic createProbe() {
    long keyCount = (long) subscribers.count() * subscribers.ratingGroupCount();
    long durationMillis = (long) (keyCount * 1000 / Math.max(getPeakRecordsPerSecond(), 10_000));
    Phase sweep = new Phase(Math.max(1, durationMillis), keyCount, SubscriberOrder.SWEEP, false);
    return new Traffic(
        seed,
        siteCount,
        siteZipfExponent,
        subscribers,
        frameIntervalMillis,
        0,
        transport,
        eventTimeStartMillis,
        new Values(values.uplinkShareSigma(), values.randomEventTimes(), 0),
        List.of(sweep));
  }
}
