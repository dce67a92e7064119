package io.tallystream.cluster.monitor;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import java.util.List;
import java.util.Optional;

/**
 * The part of a coordinator's report that only the dashboard uses.
 *
 * @param alarms the leader's, with complete commands in backticks
 * @param billingStopped whether records have waited for several seconds without any publication
 * @param slowBatches the batches behind the highest latencies of the samples
 */
public record DashboardData(
    List<NodeLink> coordinators,
    List<NodeLink> ledgerNodes,
    List<AlarmStatus> alarms,
    boolean billingStopped,
    List<BatchTiming> slowBatches) {
  /**
   * A node with a web page.
   *
   * @param connected whether the reporting coordinator has a responsive connection to it
   */
  public record NodeLink(String name, String url, boolean connected) {}

  static DashboardData collectData(
      NodeContext context, Optional<LeaderStatus> leader, SampleHistory history) {
    String directory = getCommandDirectory(context.config());
    return new DashboardData(
        listLinks(context, context.config().spec().getNodes(Role.COORDINATOR)),
        listLinks(context, context.messenger().listLedgerNodes()),
        leader.stream()
            .flatMap(status -> status.alarmDetails().stream())
            .map(
                alarm ->
                    new AlarmStatus(
                        alarm.code(),
                        alarm.subject(),
                        alarm.cause(),
                        AlarmCommands.addDirectory(alarm.nextStep(), directory)))
            .toList(),
        leader.isPresent() && history.isStalled(context.config().spec().batchIntervalMillis()),
        leader.isPresent() ? history.listSlowBatches() : List.of());
  }

  /** With TLS, commands run in the administrator's directory, whose path no node knows. */
  static String getCommandDirectory(ClusterConfig config) {
    return config.credentialsDirectory() == null
        ? config.file().toAbsolutePath().resolveSibling("").normalize().toString()
        : "./";
  }

  private static List<NodeLink> listLinks(NodeContext context, List<NodeSpec> nodes) {
    Messenger messenger = context.messenger();
    return nodes.stream()
        .map(
            node ->
                new NodeLink(
                    node.name(),
                    context.config().getHttpUrl(messenger.findPeer(node.name()).orElse(node)) + "/",
                    node.name().equals(context.node().name())
                        || (messenger.findSupportedLevel(node.name()).isPresent()
                            && !messenger.getLinkState(node.name(), Priority.QUERY).isSilent())))
        .toList();
  }
}
