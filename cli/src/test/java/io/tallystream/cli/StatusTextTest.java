package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.local.LocalClusterStatus;
import io.tallystream.cluster.admin.local.LocalClusterStatus.Node;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  @Test
  void leaderIsUnknownIfCoordinatorCannotBeQueried() {
    Node node = new Node("c0", "coordinator", "a", 1L, true, "TLS error", "", "", null);

    assertThat(formatStatus(node, null)).containsPattern("Leader: +unknown");
  }

  @Test
  void workerIsNotCalledUnreachableDuringFork() throws IOException {
    Node node = new Node("w0", "worker", "a", 1L, true, null, "", "", null);
    JsonNode report =
        Json.parseJson(
            """
            {"leader_status": {
              "alarm_details": [{"code": "history_forked"}],
              "workers": [{"name": "w0", "live": false}]}}
            """);

    assertThat(formatStatus(node, report))
        .contains("inactive (fork)")
        .doesNotContain("unreachable");
  }

  @Test
  void showsOldestCompleteScrub() throws IOException {
    Node node = new Node("w0", "worker", "a", 1L, true, null, "data", "http://w0", null);
    String report =
        """
        {"leader_status": {"workers": [
          {"name": "w0", "scrub_age_millis": 42000}, {"name": "w1", "scrub_age_millis": %s}]}}
        """;

    assertThat(formatStatus(node, Json.parseJson(report.formatted("7000"))))
        .containsPattern("Last scrub: +started 42 s ago");
    assertThat(formatStatus(node, Json.parseJson(report.formatted("null"))))
        .containsPattern("Last scrub: +none is known for w1");
    String auditReport = "{\"leader_status\": {\"audit_scrub_age_millis\": %s}}";
    assertThat(formatStatus(node, Json.parseJson(auditReport.formatted("90000"))))
        .containsPattern("Last scrub: +started 90 s ago");
    assertThat(formatStatus(node, Json.parseJson(auditReport.formatted("null"))))
        .containsPattern("Last scrub: +none is known for the audit trail");
  }

  private static String formatStatus(Node node, JsonNode leaderReport) {
    return StatusText.formatStatus(
        new LocalClusterStatus(
            null, null, null, false, List.of(node), List.of(), null, leaderReport),
        Path.of("cluster"));
  }
}
