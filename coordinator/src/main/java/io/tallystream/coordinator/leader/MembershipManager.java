package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.MembershipResult;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import java.util.List;
import java.util.Map;

/**
 * Adds and drains workers, and removes a drained worker once nothing depends on it. Requests are
 * idempotent.
 */
final class MembershipManager {
  /**
   * How long a drain must look complete, so that repair has seen the last replicas sent to the
   * worker.
   */
  private static final long REMOVAL_DELAY_MILLIS = 2_000;

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final Repairer repairer;
  private final BlockDirectory blocks;
  private final CheckpointDirectory checkpoints;
  private final AttemptTable attempts;
  private long incompleteMillis;
  private boolean appending;

  MembershipManager(
      LeaderContext context,
      WorkerRegistry workers,
      Repairer repairer,
      BlockDirectory blocks,
      CheckpointDirectory checkpoints,
      AttemptTable attempts) {
    this.context = context;
    this.workers = workers;
    this.repairer = repairer;
    this.blocks = blocks;
    this.checkpoints = checkpoints;
    this.attempts = attempts;
    incompleteMillis = context.getMonotonicMillis();
  }

  MembershipResult addWorker(NodeSpec node) {
    WorkerMember expected = Members.toMember(node, State.ACTIVE);
    WorkerMember current = getMembers().get(node.name());
    if (context
        .cluster
        .findNode(node.name())
        .filter(configured -> configured.role() != Role.WORKER)
        .isPresent()) {
      return MembershipResult.refuse(
          "name=%s belongs to a node of another role".formatted(node.name()));
    }
    if (current != null
        && current.getState() != State.REMOVED
        && !Members.toNode(current).equals(node)) {
      return MembershipResult.refuse(
          "%s is a member with another address or domain; remove it first".formatted(node.name()));
    }
    // It is logged even if this node's file lists the worker, because the other nodes' may not.
    if (!context.metadata.getMembership().getWorkersList().contains(expected)) {
      appendChange(expected);
      return MembershipResult.PENDING;
    }
    WorkerView worker = workers.findWorker(node.name());
    return worker != null && worker.live ? MembershipResult.DONE : MembershipResult.PENDING;
  }

  MembershipResult removeWorker(String name) {
    Map<String, WorkerMember> members = getMembers();
    WorkerMember member = members.remove(name);
    if (member == null) {
      return MembershipResult.refuse("the cluster has no worker named " + name);
    }
    if (member.getState() == State.ACTIVE) {
      long domainCount =
          members.values().stream()
              .filter(other -> other.getState() == State.ACTIVE)
              .map(WorkerMember::getDomain)
              .distinct()
              .count();
      if (domainCount < context.cluster.getDurableDomainCount()) {
        return MembershipResult.refuse(
            "without %s the workers would span %d failure domains, and at least %d are required"
                .formatted(name, domainCount, context.cluster.getDurableDomainCount()));
      }
      appendChange(member.toBuilder().setState(State.DRAINING).build());
    }
    return member.getState() == State.REMOVED ? MembershipResult.DONE : MembershipResult.PENDING;
  }

  /**
   * Applies committed changes to the leader's views, and proposes the removal of a drained worker.
   */
  void reconcileMembers() {
    for (WorkerView removed : workers.applyMembership()) {
      List.copyOf(removed.attempts.values()).forEach(attempts::removeAttempt);
      blocks.replaceInventory(
          removed, removed.report.getStorage(), StorageInventory.getDefaultInstance());
      checkpoints.replaceInventory(
          removed, removed.report.getStorage().getCheckpointsList(), List.of());
    }
    WorkerView drained =
        workers.getWorkers().stream()
            .filter(worker -> worker.draining && (!worker.live || worker.attempts.isEmpty()))
            .findFirst()
            .orElse(null);
    long version = context.metadata.getMembership().getVersion();
    if (drained == null
        || !repairer.hasAllCopies()
        || !workers.getWorkers().stream()
            .allMatch(
                worker ->
                    worker.live
                        ? worker.report.getMembershipVersion() == version
                        : worker.draining)) {
      incompleteMillis = context.getMonotonicMillis();
    } else if (context.getMonotonicMillis() - incompleteMillis
        > REMOVAL_DELAY_MILLIS + 4 * workers.getPollIntervalMillis()) {
      appendChange(Members.toMember(drained.node, State.REMOVED));
    }
  }

  private Map<String, WorkerMember> getMembers() {
    return Members.mergeWorkers(context.cluster, context.metadata.getMembership());
  }

  /** Logs one change at a time, so that each was checked against the previous one's result. */
  private void appendChange(WorkerMember member) {
    if (!appending) {
      appending = true;
      context
          .getMetric(
              "membership_changes_total",
              "Workers that this node proposed to add, drain or remove.")
          .increment();
      context.appendEntry(
          MetadataEntry.newBuilder().setWorkerChange(member),
          () -> {
            appending = false;
            reconcileMembers();
          });
    }
  }
}
