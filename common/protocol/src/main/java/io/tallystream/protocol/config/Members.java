package io.tallystream.protocol.config;

import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import io.tallystream.runtime.FeatureLevel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Reads and builds the {@link Membership}, which takes precedence over the configuration file. */
public final class Members {
  private Members() {}

  /** Returns whether {@code membership} is complete, unlike an empty one or one of release 0.1. */
  public static boolean isLogged(Membership membership) {
    return membership.getDefinitionCount() > 0;
  }

  /** Returns the timeline of the restore or finalization that {@code version} follows, or 0. */
  public static int getGeneration(long version) {
    return (int) (version >>> Integer.SIZE);
  }

  /** Returns a version between those of earlier generations and those of {@code generation}. */
  public static long getBaseVersion(int generation) {
    return (long) generation << Integer.SIZE;
  }

  public static int getFeatureLevel(Membership membership) {
    return Math.max(FeatureLevel.BASE_LEVEL, membership.getFeatureLevel());
  }

  /**
   * Returns every worker that is or was a member, by name. Until a membership is logged, the
   * configured workers count too.
   */
  public static Map<String, WorkerMember> mergeWorkers(ClusterSpec cluster, Membership membership) {
    Map<String, WorkerMember> workers = new LinkedHashMap<>();
    if (!isLogged(membership)) {
      cluster
          .getNodes(Role.WORKER)
          .forEach(node -> workers.put(node.name(), toMember(node, State.ACTIVE)));
    }
    membership.getWorkersList().forEach(member -> workers.put(member.getName(), member));
    return workers;
  }

  public static List<NodeSpec> listActiveWorkers(ClusterSpec cluster, Membership membership) {
    return mergeWorkers(cluster, membership).values().stream()
        .filter(member -> member.getState() == State.ACTIVE)
        .map(Members::toNode)
        .toList();
  }

  /** Returns the first complete membership, which follows {@code previous}. */
  public static Membership createInitial(ClusterSpec cluster, Membership previous) {
    Membership.Builder initial =
        Membership.newBuilder()
            .setVersion(previous.getVersion() + 1)
            .setFeatureLevel(previous.getFeatureLevel())
            .setHasBatchesBelowLevel5(previous.getHasBatchesBelowLevel5())
            .addAllWorkers(mergeWorkers(cluster, previous).values())
            .putAllDefinition(ClusterDefinition.fromSpec(cluster).values())
            .setSingleCopy(cluster.singleCopy());
    cluster.nodes().stream()
        .filter(node -> node.role() != Role.WORKER)
        .forEach(node -> initial.addOtherNodes(toMember(node, State.ACTIVE)));
    return initial.build();
  }

  /**
   * Returns the next version, in which {@code changed} replace their entries or are new workers.
   */
  public static Membership replaceMembers(Membership membership, List<WorkerMember> changed) {
    Map<String, WorkerMember> remaining = new LinkedHashMap<>();
    changed.forEach(member -> remaining.put(member.getName(), member));
    UnaryOperator<WorkerMember> replace =
        member -> Objects.requireNonNullElse(remaining.remove(member.getName()), member);
    return membership.toBuilder()
        .setVersion(membership.getVersion() + 1)
        .clearOtherNodes()
        .addAllOtherNodes(membership.getOtherNodesList().stream().map(replace).toList())
        .clearWorkers()
        .addAllWorkers(membership.getWorkersList().stream().map(replace).toList())
        .addAllWorkers(remaining.values())
        .build();
  }

  /** Returns the entries of all roles, by name. */
  public static Map<String, WorkerMember> indexMembers(Membership membership) {
    Map<String, WorkerMember> members = new LinkedHashMap<>();
    membership.getOtherNodesList().forEach(member -> members.put(member.getName(), member));
    membership.getWorkersList().forEach(member -> members.put(member.getName(), member));
    return members;
  }

  /**
   * Returns whether the file gives every node another address than the log. The logged addresses
   * may then belong to the cluster from which this one was copied.
   */
  public static boolean isRelocated(ClusterSpec cluster, Membership membership) {
    Map<String, WorkerMember> members = indexMembers(membership);
    return cluster.nodes().stream()
        .noneMatch(
            node -> {
              WorkerMember member = members.get(node.name());
              return member != null && hasAddress(member, node);
            });
  }

  /** Returns whether other nodes that follow {@code member} connect to {@code node}. */
  public static boolean hasAddress(WorkerMember member, NodeSpec node) {
    return member.getHost().equals(node.host()) && member.getNodePort() == node.nodePort();
  }

  /** Returns whether the coordinator {@code member} was moved away from {@code node}'s address. */
  public static boolean isMovedFrom(WorkerMember member, NodeSpec node) {
    return member.getMoved()
        && member.getFormerAddressesList().contains(node.getNodeEndpoint().toString());
  }

  /** Returns {@code next} with the former addresses of the coordinator {@code previous}. */
  public static WorkerMember.Builder inheritAddresses(WorkerMember previous, WorkerMember next) {
    Set<String> addresses = new TreeSet<>(previous.getFormerAddressesList());
    addresses.add(toNode(previous).getNodeEndpoint().toString());
    addresses.remove(toNode(next).getNodeEndpoint().toString());
    return next.toBuilder().addAllFormerAddresses(addresses);
  }

  /** Names each value of {@code configured} that differs from {@code logged}, if any does. */
  public static Optional<String> describeDifferences(WorkerMember configured, WorkerMember logged) {
    return ClusterDefinition.describeDifferences(listValues(configured), listValues(logged));
  }

  private static Map<String, String> listValues(WorkerMember member) {
    return Map.of(
        "domain", member.getDomain(),
        "host", member.getHost(),
        "node_port", Integer.toString(member.getNodePort()),
        "http_port", Integer.toString(member.getHttpPort()),
        "site_port", Integer.toString(member.getSitePort()));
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
    return toNode(member, Role.WORKER);
  }

  public static NodeSpec toNode(WorkerMember member, Role role) {
    return new NodeSpec(
        member.getName(),
        role,
        member.getDomain(),
        member.getHost(),
        member.getNodePort(),
        member.getHttpPort(),
        member.getSitePort());
  }
}
