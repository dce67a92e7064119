package io.tallystream.coordinator.leader.membership;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardReplicas;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.config.LedgerMembers;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import java.util.List;
import java.util.Optional;

/** Adds and drains ledger nodes. Requests are idempotent. See journal/ledger-membership.md. */
public final class LedgerResizer {
  /** A ledger node divides its memory among this many times its first number of shards. */
  private static final int MAX_STORED_SHARD_FACTOR = 4;

  private final ClusterState state;
  private final Metadata metadata;
  private final MembershipManager manager;

  /** The publish intent when the shards became independent of the draining nodes, or -1. */
  private long drainedIntentBatch = -1;

  LedgerResizer(ClusterState state, Metadata metadata, MembershipManager manager) {
    this.state = state;
    this.metadata = metadata;
    this.manager = manager;
  }

  /** The result is done once {@code node} holds its shards. */
  public MembershipResult addNode(NodeSpec node) {
    Membership logged = metadata.getMembership();
    if (!manager.canChange()) {
      return MembershipResult.PENDING;
    }
    WorkerMember member = findMember(node.name()).orElse(null);
    if (member == null) {
      if (Members.indexMembers(logged).containsKey(node.name())) {
        return MembershipResult.refuse(
            "name=%s belongs to a node of another role".formatted(node.name()));
      }
      if (manager.isRunning(node)) {
        appendState(Members.toMember(node, State.JOINING), State.JOINING);
      }
      return manager.getPendingResult(node.name());
    }
    if (member.getState() == State.DRAINING || member.getState() == State.REMOVED) {
      return MembershipResult.refuse(
          "the removal of %s cannot be undone; add a ledger node with another name"
              .formatted(node.name()));
    }
    if (!Members.toNode(member, Role.LEDGER).equals(node)) {
      return MembershipResult.refuse(
          "%s is a member with another address or domain".formatted(node.name()));
    }
    if (member.getState() == State.JOINING && hasLostAllPrimaries()) {
      return MembershipResult.refuse(
          "%s cannot join while no ledger node with a shard answers; start them, or remove the lost ones with `tally cluster remove-ledger NAME`, which makes %s take over"
              .formatted(node.name(), node.name()));
    }
    boolean settled =
        member.getState() == State.ACTIVE
            && isApplied()
            && state.shards.getReplicaSets().stream()
                .filter(
                    replicas ->
                        replicas.getHomeNode().equals(node)
                            || replicas.findView(node.name()).isPresent())
                .allMatch(
                    replicas ->
                        !(replicas.isMoving() && replicas.getHomeNode().equals(node))
                            && replicas.isIndependentOfDrainingNodes());
    return settled ? MembershipResult.DONE : MembershipResult.PENDING;
  }

  /** Drains the ledger node {@code name}, running or not. The result is done once it is removed. */
  public MembershipResult removeNode(String name) {
    if (!manager.canChange()) {
      return MembershipResult.PENDING;
    }
    WorkerMember member = findMember(name).orElse(null);
    if (member == null) {
      return MembershipResult.refuse("the cluster has no ledger node named " + name);
    }
    int firstCount = state.cluster.listFirstLedgerNames().size();
    int minCount = firstCount <= MAX_STORED_SHARD_FACTOR ? 1 : (firstCount + 1) / 2;
    if (member.getState() == State.ACTIVE && listMembers(State.ACTIVE).size() <= minCount) {
      if (replaceLostNode(member)) {
        return MembershipResult.PENDING;
      }
      return MembershipResult.refuse(
          "the cluster's %d shards need at least %d ledger nodes; add one before you remove %s"
              .formatted(state.cluster.getShardCount(), minCount, name));
    }
    if (member.getState() == State.ACTIVE || member.getState() == State.JOINING) {
      appendState(member, State.DRAINING);
    }
    // After a restore of the log, only the other ledger nodes know that this one needs no fence.
    return member.getState() == State.REMOVED && isKnownToLedgerNodes()
        ? MembershipResult.DONE
        : MembershipResult.PENDING;
  }

  /** Proposes the next state of a joining or a draining node. */
  void advanceMembers() {
    for (WorkerMember joining : listMembers(State.JOINING)) {
      if (isKnownToLedgerNodes()) {
        appendState(joining, State.ACTIVE);
      }
    }
    List<WorkerMember> draining = listMembers(State.DRAINING);
    List<ShardReplicas> replicaSets = state.shards.getReplicaSets();
    if (draining.isEmpty()
        || !isApplied()
        || !replicaSets.stream().allMatch(ShardReplicas::isIndependentOfDrainingNodes)) {
      drainedIntentBatch = -1;
      return;
    }
    if (drainedIntentBatch < 0) {
      drainedIntentBatch = metadata.getIntentBatch();
    }
    if (replicaSets.stream().allMatch(this::isDrained)) {
      appendState(draining.get(0), State.REMOVED);
    }
  }

  /**
   * Drains {@code lost} and activates a joining node, which cannot wait to become known to the
   * others. Returns false unless all primaries are lost and such a node runs.
   */
  private boolean replaceLostNode(WorkerMember lost) {
    Optional<WorkerMember> replacement =
        listMembers(State.JOINING).stream()
            .filter(joining -> manager.isConnected(joining.getName()) && hasLostAllPrimaries())
            .findFirst();
    replacement.ifPresent(
        joining ->
            manager.appendMembership(
                LedgerMembers.mergeMembers(
                    metadata.getMembership(),
                    List.of(
                        lost.toBuilder().setState(State.DRAINING).build(),
                        joining.toBuilder().setState(State.ACTIVE).build()))));
    return replacement.isPresent();
  }

  private boolean hasLostAllPrimaries() {
    return state.shards.getReplicaSets().stream().allMatch(ShardReplicas::isPrimaryLost);
  }

  /**
   * Whoever asks every earlier ledger node, to confirm a view or to fence it, then learns of the
   * new one.
   */
  private boolean isKnownToLedgerNodes() {
    List<String> names =
        listMembers(State.ACTIVE).stream()
            .map(WorkerMember::getName)
            .filter(manager::isConnected)
            .toList();
    return !names.isEmpty() && names.stream().allMatch(manager::hasStoredMembership);
  }

  /**
   * The draining node may have the only copy of a batch, or of its plan, that the primary lacks.
   */
  private boolean isDrained(ShardReplicas replicas) {
    ShardView primary = replicas.getPrimary();

    return primary.getStatus().getPublishedBatch() >= drainedIntentBatch
        && state.shards.getCopiedIntentBatch(primary.name) >= drainedIntentBatch;
  }

  private boolean isApplied() {
    return state.shards.hasAppliedMembers(listMembers());
  }

  private List<WorkerMember> listMembers() {
    return LedgerMembers.listMembers(state.cluster, metadata.getMembership());
  }

  private List<WorkerMember> listMembers(State memberState) {
    return listMembers().stream().filter(member -> member.getState() == memberState).toList();
  }

  private Optional<WorkerMember> findMember(String name) {
    return listMembers().stream().filter(member -> member.getName().equals(name)).findFirst();
  }

  private void appendState(WorkerMember member, State next) {
    manager.appendMembership(
        LedgerMembers.mergeMembers(
            metadata.getMembership(), List.of(member.toBuilder().setState(next).build())));
  }
}
