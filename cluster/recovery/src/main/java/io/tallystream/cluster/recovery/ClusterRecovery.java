package io.tallystream.cluster.recovery;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.runtime.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The operator's ways out of a missing coordinator and of a fork. Each can be repeated. */
public final class ClusterRecovery {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** How long the nodes get to report to a new leader. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  private final List<NodeSpec> coordinators;
  private final NodeHttpClient client;
  private final HistoryClient history;

  public ClusterRecovery(ClusterConfig config) {
    coordinators = config.spec().getNodes(Role.COORDINATOR);
    client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    history = new HistoryClient(config, Principal.Kind.ADMIN);
  }

  /** Throws unless {@code absentNames} are coordinators that do not answer, and a minority. */
  public void checkAbsent(List<String> absentNames) {
    for (String name : absentNames) {
      NodeSpec node =
          coordinators.stream()
              .filter(coordinator -> coordinator.name().equals(name))
              .findFirst()
              .orElseThrow(
                  () ->
                      new ConfigurationException(
                          "--without=%s is not a coordinator".formatted(name)));
      if (client.fetchText(node, "/v1/status").isPresent()) {
        throw new ClusterException(
            "%s answers, so the cluster need not resume without it".formatted(name));
      }
    }
    if (2 * listRemaining(absentNames).size() <= coordinators.size()) {
      throw new ClusterException(
          "without %s, the coordinators have no majority".formatted(absentNames));
    }
  }

  /** Opens the restart gate of every other coordinator, and returns once one of them leads. */
  public void resumeWithout(List<String> absentNames) {
    List<NodeSpec> remaining = listRemaining(absentNames);
    String path = "/v1/absent-coordinators/" + String.join(",", absentNames);
    for (NodeSpec node : remaining) {
      if (!Polling.waitUntil(
          REPORT_TIMEOUT, () -> client.fetchText(node, "/v1/status").isPresent())) {
        throw new ClusterException(
            "%s does not answer either; start it, or name it too".formatted(node.name()));
      }
    }
    for (var upload : client.startUploads(remaining, path, "{}")) {
      NodeHttpClient.Response answer =
          upload
              .join()
              .orElseThrow(
                  () -> new ClusterException("a coordinator did not answer; repeat the command"));
      if (!answer.isOk()) {
        throw new ClusterException(
            "a coordinator answered with status=%d: %s"
                .formatted(answer.statusCode(), answer.body()));
      }
    }
    if (!Polling.waitUntil(
        TIMEOUT,
        () ->
            client.startQueries(remaining, "/v1/status").stream()
                .flatMap(query -> query.join().stream())
                .anyMatch(status -> status.hasNonNull("leader_status")))) {
      throw new ClusterException(
          "no leader after %d s; see the coordinators' logs".formatted(TIMEOUT.toSeconds()));
    }
  }

  /** Returns the fork, or throws if there is none or the log's history cannot continue. */
  public HistoryStatus waitForResolvableFork() {
    Polling.waitUntil(
        REPORT_TIMEOUT,
        () ->
            history
                .readHistory()
                .filter(status -> status.forked() && status.obstacle().isEmpty())
                .isPresent());
    HistoryStatus status =
        history
            .readHistory()
            .orElseThrow(() -> new ClusterException("no leader answers; start the cluster"));
    if (!status.forked()) {
      throw new ClusterException("the history has not forked, so nothing was changed");
    }
    if (!status.obstacle().isEmpty()) {
      throw new ClusterException(status.obstacle());
    }
    return status;
  }

  /** Returns once the end of history {@code historyNumber} is logged. */
  public void resolveFork(int historyNumber, ForkResolution request) {
    if (!Polling.waitUntil(
        TIMEOUT,
        () -> {
          history.requestResolution(historyNumber, request);
          return history
              .readHistory()
              .filter(status -> status.historyNumber() > historyNumber)
              .isPresent();
        })) {
      throw new ClusterException(
          "the fork is not resolved after %d s; see tally cluster status"
              .formatted(TIMEOUT.toSeconds()));
    }
  }

  /** Returns the date of an abandoned period close that must be repeated before the export. */
  public Optional<String> findAwaitedClose() {
    List<String> dates = new ArrayList<>();
    if (!Polling.waitUntil(
        REPORT_TIMEOUT, () -> history.readAwaitedClose().map(dates::add).isPresent())) {
      throw new ClusterException(
          "no leader answered within %d s".formatted(REPORT_TIMEOUT.toSeconds()));
    }
    return dates.stream().filter(date -> !date.isEmpty()).findFirst();
  }

  /** Returns once billing is not held, nor event time unless {@code keepsWindowsOpen}. */
  public void endHold(boolean keepsWindowsOpen) {
    if (!Polling.waitUntil(REPORT_TIMEOUT, () -> history.requestHoldEnd(keepsWindowsOpen))) {
      throw new ClusterException(
          "no leader confirmed the end of the hold within %d s"
              .formatted(REPORT_TIMEOUT.toSeconds()));
    }
  }

  /** Returns once the next abandoned command awaits no resends. */
  public void skipMissingIds() {
    if (!Polling.waitUntil(REPORT_TIMEOUT, history::requestMissingIdsSkip)) {
      throw new ClusterException(
          "no leader confirmed the skip within %d s".formatted(REPORT_TIMEOUT.toSeconds()));
    }
  }

  private List<NodeSpec> listRemaining(List<String> absentNames) {
    return coordinators.stream().filter(node -> !absentNames.contains(node.name())).toList();
  }
}
