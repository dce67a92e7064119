package io.tallystream.protocol.config;

import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Combines the configured workers with the committed {@link Membership}, which takes precedence.
 */
public final class Members {
  private Members() {}

  /** Returns every worker that is configured or was ever a member, by name. */
  public static Map<String, WorkerMember> mergeWorkers(ClusterSpec cluster, Membership membership) {
    Map<String, WorkerMember> workers = new LinkedHashMap<>();
    cluster
        .getNodes(Role.WORKER)
        .forEach(node -> workers.put(node.name(), toMember(node, State.ACTIVE)));
    membership.getWorkersList().forEach(member -> workers.put(member.getName(), member));
    return workers;
  }

  public static List<NodeSpec> listActiveWorkers(ClusterSpec cluster, Membership membership) {
    return mergeWorkers(cluster, membership).values().stream()
        .filter(member -> member.getState() == State.ACTIVE)
        .map(Members::toNode)
        .toList();
  }

  /** Gives {@code messenger} the addresses of the added workers. */
  public static void addPeers(Membership membership, Messenger messenger) {
    membership.getWorkersList().forEach(member -> messenger.addPeer(toNode(member)));
  }

  public static WorkerMember toMember(NodeSpec node, State state) {
    return WorkerMember.newBuilder()
        .setName(node.name())
        .setDomain(node.domain())
        .setHost(node.host())
        .setNodePort(node.nodePort())
        .setHttpPort(node.httpPort())
        .setSitePort(node.sitePort())
        .setState(state)
        .build();
  }

  public static NodeSpec toNode(WorkerMember member) {
    return new NodeSpec(
        member.getName(),
        Role.WORKER,
        member.getDomain(),
        member.getHost(),
        member.getNodePort(),
        member.getHttpPort(),
        member.getSitePort());
  }
}
