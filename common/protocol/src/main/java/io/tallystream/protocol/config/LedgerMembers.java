package io.tallystream.protocol.config;

import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The ledger nodes in a {@link Membership}. A name is never reused and its state only advances, so
 * two lists of one generation can be merged whichever log they come from. See
 * journal/ledger-membership.md.
 */
public final class LedgerMembers {
  private static final List<State> STATE_ORDER =
      List.of(State.JOINING, State.ACTIVE, State.DRAINING, State.REMOVED);

  private LedgerMembers() {}

  /** Returns every ledger node that is or was a member; the configured ones if none is logged. */
  public static List<WorkerMember> listMembers(ClusterSpec cluster, Membership membership) {
    if (!Members.isLogged(membership)) {
      return cluster.getNodes(Role.LEDGER).stream()
          .map(node -> Members.toMember(node, State.ACTIVE))
          .toList();
    }
    List<String> coordinatorNames =
        cluster.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).toList();
    return membership.getOtherNodesList().stream()
        .filter(member -> !coordinatorNames.contains(member.getName()))
        .toList();
  }

  /** Returns those of {@code members} that are not removed. */
  public static List<NodeSpec> listNodes(List<WorkerMember> members) {
    return members.stream()
        .filter(member -> member.getState() != State.REMOVED)
        .map(member -> Members.toNode(member, Role.LEDGER))
        .toList();
  }

  /** Adds the new names and the later states in {@code reported}, and keeps the version. */
  public static Membership mergeMembers(Membership membership, List<WorkerMember> reported) {
    Map<String, WorkerMember> members = new LinkedHashMap<>();
    membership.getOtherNodesList().forEach(member -> members.put(member.getName(), member));
    reported.forEach(
        member -> members.merge(member.getName(), member, LedgerMembers::advanceState));
    List<WorkerMember> merged = List.copyOf(members.values());
    return merged.equals(membership.getOtherNodesList())
        ? membership
        : membership.toBuilder().clearOtherNodes().addAllOtherNodes(merged).build();
  }

  private static WorkerMember advanceState(WorkerMember known, WorkerMember reported) {
    return STATE_ORDER.indexOf(reported.getState()) > STATE_ORDER.indexOf(known.getState())
        ? known.toBuilder().setState(reported.getState()).build()
        : known;
  }
}
