package io.tallystream.coordinator.leader.membership;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.ClusterDefinition;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.LedgerMembers;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MembershipRequest;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides what the configuration files change in the logged membership. A node's entry changes only
 * if its own file and the leader's agree, so that one stale file changes nothing.
 *
 * @param cluster the leader's configuration file
 */
public record ConfigurationPolicy(ClusterSpec cluster) {
  static final AlarmType DEFINITION_MISMATCH =
      new AlarmType(
          "configuration_mismatch",
          "These values cannot change; correct that file and start the node again.");
  public static final AlarmType EDIT_REFUSED =
      new AlarmType(
          "node_edit_refused",
          "To apply the edit, restart the coordinators with the same file. Otherwise restore that node's file and restart it, or stop the node if it was replaced.");

  /** The answer to one node's file. */
  sealed interface Decision {}

  record Unchanged() implements Decision {}

  record Change(Membership next) implements Decision {}

  record Refusal(Alarm alarm) implements Decision {}

  /** Returns the membership that the leader's own file requires, unless it is {@code logged}. */
  Optional<Membership> planLeaderChange(Membership logged) {
    if (!Members.isLogged(logged)) {
      return Optional.of(Members.createInitial(cluster, logged));
    }
    List<WorkerMember> moved = new ArrayList<>();
    if (Members.isRelocated(cluster, logged)) {
      for (WorkerMember member : Members.indexMembers(logged).values()) {
        // The old address of a member that the file lacks may belong to the original cluster.
        moved.add(
            cluster
                .findNode(member.getName())
                .map(node -> Members.toMember(node, member.getState()))
                .orElseGet(() -> member.toBuilder().clearHost().build()));
      }
    }
    return moved.isEmpty() && logged.getSingleCopy() == cluster.singleCopy()
        ? Optional.empty()
        : Optional.of(
            Members.replaceMembers(logged, moved).toBuilder()
                .setSingleCopy(cluster.singleCopy())
                .build());
  }

  /**
   * Decides on a node's request.
   *
   * @param holdsUnknownBlocks whether the node holds blocks that no plan and no member has
   */
  Decision planRequest(Membership logged, MembershipRequest request, boolean holdsUnknownBlocks) {
    WorkerMember configured = request.getNode();
    String name = configured.getName();
    Optional<String> differences =
        ClusterDefinition.describeDifferences(
            request.getDefinitionMap(), logged.getDefinitionMap());
    if (differences.isPresent()) {
      return refuse(DEFINITION_MISMATCH, name, differences.get());
    }
    if (request.getVersion() > logged.getVersion()) {
      // The log was restored from a copy, and the node would ignore every version below its own.
      return new Change(logged.toBuilder().setVersion(request.getVersion() + 1).build());
    }
    boolean filesAgree =
        cluster
            .findNode(name)
            .filter(node -> Members.toMember(node, State.ACTIVE).equals(configured))
            .isPresent();
    WorkerMember member = Members.indexMembers(logged).get(name);
    Role role = cluster.findNode(name).map(NodeSpec::role).orElse(Role.WORKER);
    if (member == null && filesAgree && role == Role.LEDGER) {
      Membership joined =
          LedgerMembers.mergeMembers(
              logged, List.of(configured.toBuilder().setState(State.JOINING).build()));
      return new Change(joined.toBuilder().setVersion(logged.getVersion() + 1).build());
    }
    if (member == null && filesAgree) {
      return change(logged, configured, State.ACTIVE);
    }
    if (member == null || member.getState() == State.REMOVED) {
      // It may have acknowledged them while unreachable. A drain copies them to members.
      return holdsUnknownBlocks ? change(logged, configured, State.DRAINING) : new Unchanged();
    }
    Optional<String> edit = Members.describeDifferences(configured, member);
    if (edit.isEmpty()) {
      return new Unchanged();
    }
    if (Members.isMovedFrom(member, Members.toNode(configured))) {
      return refuse(
          EDIT_REFUSED,
          name,
          edit.get() + "; only `tally cluster move-coordinator` returns it to a former address");
    }
    if (!filesAgree) {
      return refuse(EDIT_REFUSED, name, edit.get());
    }
    Change change =
        change(
            logged,
            role == Role.COORDINATOR
                ? Members.inheritAddresses(member, configured).setMoved(member.getMoved()).build()
                : configured,
            member.getState());
    long domainCount =
        Members.listActiveWorkers(cluster, change.next()).stream()
            .map(NodeSpec::domain)
            .distinct()
            .count();
    return domainCount < cluster.getDurableDomainCount()
        ? refuse(EDIT_REFUSED, name, edit.get() + "; all workers would share one domain")
        : change;
  }

  private static Change change(Membership logged, WorkerMember node, State state) {
    return new Change(
        Members.replaceMembers(logged, List.of(node.toBuilder().setState(state).build())));
  }

  private static Refusal refuse(AlarmType type, String name, String differences) {
    return new Refusal(
        type.createAlarm(
            name, "The configuration file of %s has %s.".formatted(name, differences)));
  }
}
