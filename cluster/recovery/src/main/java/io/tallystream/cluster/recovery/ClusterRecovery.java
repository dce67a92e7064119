package io.tallystream.cluster.recovery;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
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
  private final TimelineClient history;

  public ClusterRecovery(ClusterConfig config) {
    coordinators = config.spec().getNodes(Role.COORDINATOR);
    client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    history = new TimelineClient(config, Principal.Kind.ADMIN);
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

  /**
   * Returns a forked or resolved timeline. Throws if there never was a fork, or it cannot be
   * resolved now.
   */
  public TimelineStatus waitForResolvableFork() {
    Polling.waitUntil(
        REPORT_TIMEOUT,
        () ->
            history
                .readTimeline()
                .filter(status -> status.forked() && status.obstacle().isEmpty())
                .isPresent());
    TimelineStatus status =
        history
            .readTimeline()
            .orElseThrow(
                () ->
                    new ClusterException(
                        isFencedWithoutFork()
                            ? "the history is not forked, but the archive has fenced the cluster; see 'tally cluster status'"
                            : "no leader answers; start the cluster"));
    if (!status.forked() && status.historyNumber() == 0) {
      throw new ClusterException("the history has not forked, so nothing was changed");
    }
    if (!status.obstacle().isEmpty()) {
      throw new ClusterException(status.obstacle());
    }
    return status;
  }

  /**
   * Returns whether the archive has fenced the cluster, and it is not forked. Its leader then
   * fences no shard, and so may report no timeline.
   */
  private boolean isFencedWithoutFork() {
    List<String> alarmCodes =
        client.startQueries(coordinators, "/v1/status").stream()
            .flatMap(query -> query.join().stream())
            .flatMap(
                status ->
                    status.at("/leader_status/alarm_details").findValuesAsText("code").stream())
            .toList();
    return alarmCodes.contains("archive_fenced") && !alarmCodes.contains("history_forked");
  }

  /**
   * Returns the status of the timeline after {@code historyNumber}, or empty if the leader reports
   * none because the archive has fenced the cluster. Throws if the resolution is refused.
   */
  public Optional<TimelineStatus> resolveFork(int historyNumber, Duration timeout) {
    List<TimelineStatus> results = new ArrayList<>();
    if (!Polling.waitUntil(
        timeout,
        () -> {
          history.requestResolution(historyNumber);
          Optional<TimelineStatus> timeline = history.readTimeline();
          timeline
              .filter(
                  status ->
                      status.historyNumber() > historyNumber
                          || !status.forked()
                          || !status.obstacle().isEmpty())
              .ifPresent(results::add);
          return !results.isEmpty() || (timeline.isEmpty() && isFencedWithoutFork());
        })) {
      throw new ClusterException(
          "the fork is not resolved after %d s; see 'tally cluster status', and repeat the command"
              .formatted(timeout.toSeconds()));
    }
    if (results.isEmpty()) {
      return Optional.empty();
    }
    TimelineStatus status = results.get(0);
    if (!status.obstacle().isEmpty()) {
      throw new ClusterException(status.obstacle());
    }
    if (status.forked()) {
      throw new ClusterException(
          "%s; repeat the command".formatted(String.join("; ", status.disagreements())));
    }
    return Optional.of(status);
  }

  /** Returns once billing is not held, nor event time unless {@code keepsWindowsOpen}. */
  public void endHold(boolean keepsWindowsOpen) {
    if (!Polling.waitUntil(REPORT_TIMEOUT, () -> history.requestHoldEnd(keepsWindowsOpen))) {
      throw new ClusterException(
          "no leader confirmed the end of the hold within %d s"
              .formatted(REPORT_TIMEOUT.toSeconds()));
    }
  }

  private List<NodeSpec> listRemaining(List<String> absentNames) {
    return coordinators.stream().filter(node -> !absentNames.contains(node.name())).toList();
  }
}
