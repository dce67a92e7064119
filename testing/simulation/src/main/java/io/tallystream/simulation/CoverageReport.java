package io.tallystream.simulation;

import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;

/** Sums the results of many seeds. Thread-safe. */
final class CoverageReport {
  private static final class Row {
    long seedCount;
    long occurrenceCount;
  }

  private final Map<String, Row> rowsByName = new TreeMap<>();
  private long seedCount;
  private long failureCount;
  private long simulatedMillis;
  private long eventCount;

  synchronized void addResult(SeedResult result) {
    seedCount++;
    failureCount += result.failure() == null ? 0 : 1;
    simulatedMillis += result.simulatedMillis();
    eventCount += result.eventCount();
    result
        .coverage()
        .forEach(
            (name, count) -> {
              Row row = rowsByName.computeIfAbsent(name, key -> new Row());
              row.seedCount += Long.signum(count);
              row.occurrenceCount += count;
            });
  }

  synchronized long getFailureCount() {
    return failureCount;
  }

  /** Returns the number of seeds in which the fault or counter {@code name} occurred. */
  synchronized long getSeedCount(String name) {
    return rowsByName.getOrDefault(name, new Row()).seedCount;
  }

  synchronized void printTable(PrintWriter output) {
    output.printf("%-50s %10s %15s%n", "fault or counter", "seeds", "occurrences");
    rowsByName.forEach(
        (name, row) ->
            output.printf("%-50s %10d %15d%n", name, row.seedCount, row.occurrenceCount));
  }

  synchronized void printSummary(PrintWriter output, double elapsedSeconds) {
    output.printf(
        "%d seeds, %d failed, %.1f simulated hours, %d events, %.1f s%n",
        seedCount, failureCount, simulatedMillis / 3.6e6, eventCount, elapsedSeconds);
  }
}
