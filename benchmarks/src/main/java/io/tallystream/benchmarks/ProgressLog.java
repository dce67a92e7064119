package io.tallystream.benchmarks;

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

  void logCounts(long timeMillis, long sent, long acknowledged, long visible, long visibleBatch) {
    logEvent(
        timeMillis,
        "sent %,13d  acknowledged %,13d  visible %,13d  batch %d"
            .formatted(sent, acknowledged, visible, visibleBatch));
  }
}
