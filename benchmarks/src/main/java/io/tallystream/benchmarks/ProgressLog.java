package io.tallystream.benchmarks;

import io.tallystream.benchmarks.feed.FeedOutput;
import java.io.PrintWriter;

/** Prints a run's events, and its record counts at a fixed interval. Thread-safe. */
public record ProgressLog(PrintWriter output, long intervalMillis) {
  public void logMessage(String message) {
    output.println(message);
    output.flush();
  }

  void logEvent(long timeMillis, String event) {
    logMessage("%6.1f s  %s".formatted(Math.max(0, timeMillis) / 1000.0, event));
  }

  void logCounts(long timeMillis, FeedOutput feed, long visibleRecords, long visibleBatch) {
    logEvent(
        timeMillis,
        "%svisible %,13d  batch %d"
            .formatted(formatCounts(feed, visibleRecords), visibleRecords, visibleBatch));
  }

  /**
   * Returns the counts that {@code feed} knows, each followed by a separator. They are a little
   * older than {@code visibleRecords}, which counts distinct records and so is a lower bound on
   * those sent.
   */
  static String formatCounts(FeedOutput feed, long visibleRecords) {
    StringBuilder text = new StringBuilder();
    feed.findScheduledRecords()
        .ifPresent(count -> text.append("sent %,13d  ".formatted(Math.max(count, visibleRecords))));
    feed.findAcknowledgedRecords()
        .ifPresent(count -> text.append("acknowledged %,13d  ".formatted(count)));
    return text.toString();
  }
}
