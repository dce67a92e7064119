package io.tallystream.coordinator.service;

import io.tallystream.coordinator.leader.Leader;
import io.tallystream.coordinator.leader.membership.MembershipManager;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.membership.MembershipTracker;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Changes the logged configuration, and passes the nodes' membership requests to the leader. */
public final class MembershipService {
  private final ServiceContext context;

  public MembershipService(ServiceContext context, MembershipTracker tracker) {
    this.context = context;
    tracker.setRequestListener(
        request -> findController().ifPresent(members -> members.handleRequest(request)));
  }

  /** Makes the running worker {@code node} a member. The result is pending on a follower. */
  public void addWorker(NodeSpec node, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.addWorker(node), onResult);
  }

  /**
   * Drains the worker {@code name}, live or not, and then removes it. The result is pending on a
   * follower.
   */
  public void removeWorker(String name, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.removeWorker(name, /* acceptLoss= */ false), onResult);
  }

  /** Like {@link #removeWorker}, and gives up unplanned records that only this worker holds. */
  public void removeLostWorker(String name, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.removeWorker(name, /* acceptLoss= */ true), onResult);
  }

  /** Makes the running ledger node {@code node} a member, and moves shards to it. */
  public void addLedgerNode(NodeSpec node, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.getLedgerNodes().addNode(node), onResult);
  }

  /** Moves every shard away from the ledger node {@code name}, and then removes it. */
  public void removeLedgerNode(String name, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.getLedgerNodes().removeNode(name), onResult);
  }

  /** Makes every node use the address at which the coordinator {@code node} now runs. */
  public void moveCoordinator(NodeSpec node, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.moveCoordinator(node, /* prepareOnly= */ false), onResult);
  }

  /** Announces the address of {@code node}, before that coordinator restarts there. */
  public void prepareCoordinatorMove(NodeSpec node, Consumer<MembershipResult> onResult) {
    // A command whose file has the new address reaches only the followers of that coordinator.
    if (!context.isLeading() && isLeaderAtOtherHttpAddress(node)) {
      context.log().startElection();
    }
    changeMembership(current -> current.moveCoordinator(node, /* prepareOnly= */ true), onResult);
  }

  /** Raises the logged feature level to {@code level}. The result is pending on a follower. */
  public void finalizeUpgrade(int level, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.finalizeUpgrade(level), onResult);
  }

  /** Ends the alarm of the possible loss {@code number}. The result is pending on a follower. */
  public void dismissLoss(int number, Consumer<MembershipResult> onResult) {
    confirmResult(
        context.findLeader().map(leader -> leader.getDiskLosses().dismissLoss(number)), onResult);
  }

  /** States that the job has all input fields after the possible loss {@code number}. */
  public void confirmSchema(int number, Consumer<MembershipResult> onResult) {
    confirmResult(
        context.findLeader().map(leader -> leader.getDiskLosses().confirmSchema(number)), onResult);
  }

  private boolean isLeaderAtOtherHttpAddress(NodeSpec node) {
    return context
        .log()
        .getStatus()
        .leader()
        .filter(node.name()::equals)
        .map(Members.indexMembers(context.getMetadata().getMembership())::get)
        .filter(
            logged ->
                !logged.getHost().equals(node.host()) || logged.getHttpPort() != node.httpPort())
        .isPresent();
  }

  private void changeMembership(
      Function<MembershipManager, MembershipResult> change, Consumer<MembershipResult> onResult) {
    confirmResult(findController().map(change), onResult);
  }

  /**
   * Passes a final result to {@code onResult} only after a quorum has confirmed this leader,
   * because a deposed one may not know of later changes.
   */
  private void confirmResult(
      Optional<MembershipResult> leaderResult, Consumer<MembershipResult> onResult) {
    MembershipResult result = leaderResult.orElse(MembershipResult.PENDING);
    if (result.equals(MembershipResult.PENDING)) {
      onResult.accept(result);
    } else {
      context
          .log()
          .confirmLeadership(
              leading -> onResult.accept(leading ? result : MembershipResult.PENDING));
    }
  }

  private Optional<MembershipManager> findController() {
    return context.findLeader().map(Leader::getMembers);
  }
}
