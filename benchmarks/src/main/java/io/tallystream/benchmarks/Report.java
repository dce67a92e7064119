package io.tallystream.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** The result of a run, as the JSON object that {@code tally bench --json} prints. */
public record Report(JsonNode figures) {
  private static final List<String> COUNT_NAMES =
      List.of(
          "sent_records",
          "acknowledged_records",
          "visible_records",
          "excluded_duplicates",
          "checked_keys",
          "wrong_keys",
          "lost_records",
          "double_counted_records");
  private static final List<String> FIGURE_NAMES =
      List.of(
          "records_per_s",
          "records_per_cpu_s",
          "total_cpu_cores",
          "cpu_cores",
          "feed_cpu_cores",
          "ack_p50_ms",
          "ack_p99_ms",
          "visible_p50_ms",
          "visible_p99_ms",
          "whole_run_visible_p99_ms",
          "visible_max_ms",
          "max_stall_ms",
          "ack_to_visible_max_ms",
          "max_ack_gap_ms",
          "backlog_clear_s",
          "lookup_p99_ms",
          "feed_lag_p99_ms",
          "peak_rss_bytes",
          "disk_bytes_per_record",
          "network_bytes_per_record",
          "remote_bytes_per_record",
          "rejected_writes");

  /** Returns whether every check held and no figure exceeded its limit. */
  public boolean isPassed() {
    return figures.path("passed").asBoolean();
  }

  /** Returns whether the run was exact and complete and no node failed, whatever its speed. */
  public boolean isHealthy() {
    return figures.path("exact").asBoolean() && figures.path("failures").isEmpty();
  }

  /** Returns the reconciliation as text, preceded by the figures if {@code withFigures}. */
  public String formatText(boolean withFigures) {
    List<String> lines = new ArrayList<>();
    if (withFigures) {
      addLines(lines, FIGURE_NAMES);
    }
    addLines(lines, COUNT_NAMES);
    for (JsonNode fault : figures.path("faults")) {
      lines.add(
          "fault at %s s: %s %s"
              .formatted(
                  fault.path("at_s"),
                  fault.path("fault").asText(),
                  fault.path("applied").asBoolean()
                      ? "stalled the ledger for " + fault.path("max_stall_ms") + " ms"
                      : "was skipped"));
    }
    figures.path("violations").forEach(line -> lines.add("VIOLATION: " + line.asText()));
    figures.path("failures").forEach(line -> lines.add("FAILURE: " + line.asText()));
    if (withFigures) {
      figures.path("missed_limits").forEach(line -> lines.add("LIMIT MISSED: " + line.asText()));
    }
    lines.add(
        figures.path("exact").asBoolean()
            ? "EXACT: every acknowledged record is counted exactly once."
            : "NOT EXACT: the ledger differs from the acknowledged records.");
    return String.join(System.lineSeparator(), lines);
  }

  private void addLines(List<String> lines, List<String> names) {
    for (String name : names) {
      JsonNode value = figures.path(name);
      if (figures.hasNonNull(name)) {
        String text = value.isIntegralNumber() ? "%,d".formatted(value.asLong()) : value.toString();
        lines.add("%-26s%16s".formatted(name, text));
      }
    }
  }
}
