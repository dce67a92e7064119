package io.tallystream.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tallystream.cli.common.AlarmText;
import io.tallystream.cluster.admin.local.LocalClusterStatus;
import io.tallystream.cluster.admin.local.LocalClusterStatus.Node;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.formats.TextTable;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Formats a cluster's status for a terminal. */
final class StatusText {
  /** Further healthy workers are only counted. */
  private static final int MAX_HEALTHY_WORKER_ROWS = 12;

  private static final String RUNNING = "running";

  private static final int MAX_PROBLEM_LINES = 3;

  private StatusText() {}

  static String formatStatus(LocalClusterStatus status, Path directory) {
    JsonNode leader =
        Objects.requireNonNullElse(status.leaderReport(), MissingNode.getInstance())
            .path("leader_status");
    return (formatSummary(status, leader, directory) + "\n\n" + formatNodes(status, leader))
        .stripTrailing();
  }

  private static String formatSummary(LocalClusterStatus status, JsonNode leader, Path directory) {
    if (status.nodes().stream().allMatch(Node::isStopped)) {
      return "The cluster is stopped.";
    }
    List<String> lines = new ArrayList<>();
    leader
        .path("alarm_details")
        .forEach(alarm -> lines.add(formatLine("ALARM", AlarmText.formatAlarm(alarm, directory))));
    boolean leaderUnknown =
        status.leader() == null
            && status.nodes().stream()
                .anyMatch(node -> node.isCoordinator() && node.problem() != null);
    String leaderText =
        status.leader() == null ? "none" : status.leader() + ", epoch " + status.epoch();
    String replicationText = status.fullyReplicated() ? "yes" : "no";
    lines.add(formatLine("Leader", leaderUnknown ? "unknown" : leaderText));
    lines.add(formatLine("Visible batch", Objects.toString(status.visibleBatch(), "unknown")));
    lines.add(formatLine("Fully replicated", leaderUnknown ? "unknown" : replicationText));
    formatScrubAge(leader).ifPresent(age -> lines.add(formatLine("Last scrub", age)));
    status.notes().forEach(note -> lines.add(formatLine("Note", note)));
    leader.path("notes").forEach(note -> lines.add(formatLine("Note", note.asText())));
    status.nodes().stream()
        .filter(node -> node.problem() != null)
        .limit(MAX_PROBLEM_LINES)
        .forEach(
            node ->
                lines.add(
                    formatLine(
                        "Note", "Cannot query %s: %s".formatted(node.name(), node.problem()))));
    if (!leader.isMissingNode()) {
      lines.add(
          formatLine(
              "Backlog",
              leader.at("/flow/published_batch_known").asBoolean(true)
                  ? String.format(
                      Locale.ROOT, "%,d records", leader.path("pending_record_count").asLong())
                  : "unknown"));
      lines.add(formatLine("Next", leader.path("waiting_for").asText()));
    }
    if (status.time() != null && status.time().watermarkMillis() != null) {
      lines.add(formatLine("Watermark", formatWatermark(status.time())));
    }
    status.nodes().stream()
        .filter(node -> node.name().equals(status.leader()))
        .forEach(node -> lines.add(formatLine("Dashboard", node.httpUrl() + "/")));
    return String.join("\n", lines);
  }

  /** Describes the oldest of the nodes' last complete scrubs. */
  private static Optional<String> formatScrubAge(JsonNode leader) {
    JsonNode auditAgeMillis = leader.path("audit_scrub_age_millis");
    if (auditAgeMillis.isNull()) {
      return Optional.of("none is known for the audit trail");
    }
    long maxAgeMillis = auditAgeMillis.asLong(-1);
    for (JsonNode worker : leader.path("workers")) {
      JsonNode ageMillis = worker.path("scrub_age_millis");
      if (!ageMillis.isNumber()) {
        return Optional.of("none is known for " + worker.path("name").asText());
      }
      maxAgeMillis = Math.max(maxAgeMillis, ageMillis.asLong());
    }
    return maxAgeMillis < 0
        ? Optional.empty()
        : Optional.of("started %d s ago".formatted(maxAgeMillis / 1_000));
  }

  static String formatWatermark(TimeStatus time) {
    Long watermarkMillis = time.watermarkMillis();
    return (watermarkMillis == null ? "none" : Instant.ofEpochMilli(watermarkMillis).toString())
        + (time.watermarkHeldBy().isEmpty() ? "" : ", held by " + time.watermarkHeldBy());
  }

  static String formatLine(String label, String value) {
    return "%-18s%s".formatted(label + ":", value);
  }

  private static String formatNodes(LocalClusterStatus status, JsonNode leader) {
    Map<String, JsonNode> members = new HashMap<>();
    leader.path("workers").forEach(worker -> members.put(worker.path("name").asText(), worker));
    // During a fork the leader ignores reports, so a worker that answers may not count as live.
    boolean forked =
        leader.path("alarm_details").findValuesAsText("code").contains("history_forked");
    TextTable table =
        new TextTable(List.of("NODE", "STATE", "PID", "DOMAIN", "HTTP", "SITE PROTOCOL"));
    int healthyWorkerCount = 0;
    for (Node node : status.nodes()) {
      String state = describeState(node, status, members, forked);
      if (node.role().equals("worker")
          && state.equals(RUNNING)
          && ++healthyWorkerCount > MAX_HEALTHY_WORKER_ROWS) {
        continue;
      }
      table.addRow(
          List.of(
              node.name(),
              state,
              Objects.toString(node.pid(), ""),
              node.domain(),
              node.httpUrl(),
              Objects.toString(node.siteAddress(), "")));
    }
    int omittedCount = healthyWorkerCount - MAX_HEALTHY_WORKER_ROWS;
    return table.formatTable()
        + (omittedCount > 0
            ? "and %d more running workers (--json lists all)".formatted(omittedCount)
            : "");
  }

  private static String describeState(
      Node node, LocalClusterStatus status, Map<String, JsonNode> members, boolean forked) {
    if (!node.running()) {
      return node.problem() == null ? "stopped" : "no response";
    }
    if (node.role().equals("worker") && !members.isEmpty()) {
      JsonNode member = members.get(node.name());
      if (member == null) {
        return "not a member";
      }
      if (!member.path("live").asBoolean()) {
        return forked ? "inactive (fork)" : "unreachable";
      }
      return member.path("draining").asBoolean() ? "draining" : RUNNING;
    }
    return node.name().equals(status.leader()) ? "leading" : RUNNING;
  }
}
