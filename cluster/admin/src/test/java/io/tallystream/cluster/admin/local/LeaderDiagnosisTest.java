package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.local.LocalClusterStatus.Node;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderDiagnosisTest {
  private static final String STOPPED = "stopped";
  private static final String QUERY_FAILED = "query failed";
  private static final String CAUGHT_UP = "{\"caught_up\": true, \"read_failure\": null}";
  private static final String RESTARTED = "{\"awaited_members\": [\"c2\"], \"leader\": null}";
  private static final String UNREADABLE = "{\"read_failure\": \"EIO\"}";

  @Test
  void reportsNoOutageIfTheLeaderCannotBeQueried() throws IOException {
    assertThat(describeCause(QUERY_FAILED, "{\"leader\": \"c0\"}", QUERY_FAILED))
        .contains("c1 follows c0", "alarms are unknown")
        .doesNotContain("No leader", "Start");
    assertThat(describeCause(QUERY_FAILED, QUERY_FAILED, QUERY_FAILED))
        .contains("cannot be queried", "c0,c1,c2")
        .doesNotContain("No leader", "Start");
  }

  @Test
  void asksToStartOnlyStoppedCoordinators() throws IOException {
    assertThat(describeCause(STOPPED, STOPPED, STOPPED)).endsWith("Start c0,c1,c2.");
    assertThat(describeCause(CAUGHT_UP, STOPPED, QUERY_FAILED))
        .contains("without a majority", "Start c1.", "network of c2.");
  }

  @Test
  void offersResumeOnlyIfTheOtherLogsAreReadable() throws IOException {
    assertThat(describeCause(RESTARTED, RESTARTED, STOPPED)).endsWith("--without c2");
    assertThat(describeCause(UNREADABLE, RESTARTED, STOPPED))
        .contains("c0: EIO", "Start c2.")
        .doesNotContain("resume");
  }

  @Test
  void namesAwaitedMembersIfAllCoordinatorsAnswer() throws IOException {
    assertThat(describeCause(RESTARTED, CAUGHT_UP, CAUGHT_UP))
        .contains("c0 awaits an answer from c2.", "check the network");
  }

  /** Each of {@code states} is a coordinator's log status as JSON, or why it gave none. */
  private static String describeCause(String... states) throws IOException {
    List<Node> nodes = new ArrayList<>();
    List<JsonNode> statuses = new ArrayList<>();
    for (String state : states) {
      String name = "c" + nodes.size();
      String problem = state.equals(QUERY_FAILED) ? state : null;
      nodes.add(
          new Node(name, "coordinator", name, null, !state.equals(STOPPED), problem, "", "", null));
      if (state.startsWith("{")) {
        statuses.add(Json.parseJson("{\"name\": \"%s\", \"log\": %s}".formatted(name, state)));
      }
    }
    return LeaderDiagnosis.describeCause(nodes, statuses, "directory");
  }
}
