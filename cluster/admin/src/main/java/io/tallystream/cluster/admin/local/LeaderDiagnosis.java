package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.local.LocalClusterStatus.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Explains why no coordinator answered as the leader. */
final class LeaderDiagnosis {
  private LeaderDiagnosis() {}

  /**
   * Returns the cause and the next step.
   *
   * @param statuses the coordinators' answers to {@code GET /v1/status}
   */
  static String describeCause(List<Node> nodes, List<JsonNode> statuses, String directory) {
    List<String> answeredNames = statuses.stream().map(LeaderDiagnosis::getName).toList();
    List<Node> missing =
        nodes.stream()
            .filter(node -> node.isCoordinator() && !answeredNames.contains(node.name()))
            .toList();
    List<String> unknownNames =
        missing.stream().filter(node -> node.problem() != null).map(Node::name).toList();
    for (JsonNode status : statuses) {
      String leaderName = status.at("/log/leader").asText("");
      if (unknownNames.contains(leaderName)) {
        return "%s follows %s, which cannot be queried. Billing may continue; alarms are unknown."
            .formatted(getName(status), leaderName);
      }
    }
    int majorityCount = (statuses.size() + missing.size()) / 2 + 1;
    if (unknownNames.size() >= majorityCount) {
      return "A majority of the coordinators cannot be queried, so the leader and alarms are unknown."
          + describeNextSteps(missing);
    }
    List<String> readFailures =
        statuses.stream()
            .filter(status -> status.path("log").hasNonNull("read_failure"))
            .map(status -> getName(status) + ": " + status.at("/log/read_failure").asText())
            .toList();
    if (!readFailures.isEmpty()) {
      return "No leader: a metadata log is unreadable (%s). Unless a majority of the coordinators runs with intact logs, repair the disk; see docs/runbook.md#no-leader.%s"
          .formatted(String.join("; ", readFailures), describeNextSteps(missing));
    }
    if (statuses.size() < majorityCount) {
      return "No leader without a majority of the coordinators." + describeNextSteps(missing);
    }
    if (!missing.isEmpty()
        && !statuses.stream().allMatch(status -> status.at("/log/caught_up").asBoolean())) {
      return "No leader: the restarted coordinators wait for %s.%s If it is gone: tally cluster resume --directory %s --without %1$s"
          .formatted(joinNames(missing, node -> true), describeNextSteps(missing), directory);
    }
    return "No leader: an election has not finished.%s If this lasts, check the network between the coordinators, their CPU and disks, and their logs."
        .formatted(
            statuses.stream()
                .map(LeaderDiagnosis::describeAwaitedMembers)
                .collect(Collectors.joining()));
  }

  private static String describeAwaitedMembers(JsonNode status) {
    List<String> names = new ArrayList<>();
    status.at("/log/awaited_members").forEach(name -> names.add(name.asText()));
    return names.isEmpty()
        ? ""
        : " %s awaits an answer from %s.".formatted(getName(status), String.join(",", names));
  }

  private static String describeNextSteps(List<Node> missing) {
    String stoppedNames = joinNames(missing, Node::isStopped);
    String otherNames = joinNames(missing, node -> !node.isStopped());
    return (stoppedNames.isEmpty() ? "" : " Start %s.".formatted(stoppedNames))
        + (otherNames.isEmpty()
            ? ""
            : " Check the process, log and network of %s.".formatted(otherNames));
  }

  private static String joinNames(List<Node> nodes, Predicate<Node> filter) {
    return nodes.stream().filter(filter).map(Node::name).collect(Collectors.joining(","));
  }

  private static String getName(JsonNode status) {
    return status.path("name").asText();
  }
}
