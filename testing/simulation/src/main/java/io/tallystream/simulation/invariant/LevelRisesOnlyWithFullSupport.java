package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.MessageFaults.Message;

/**
 * A node uses a feature level only if it supports it, and every member has run a release that does.
 */
final class LevelRisesOnlyWithFullSupport implements Invariant {
  private final SimulatedCluster cluster;
  private int loggedLevel = FeatureLevel.BASE_LEVEL;

  LevelRisesOnlyWithFullSupport(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkSentMessage(Message message) {
    SimulatedNode sender = cluster.getNode(message.sender());
    Coordinator coordinator = sender.findCoordinator();
    if (coordinator != null) {
      checkMembership(coordinator.getMetadata().getMembership());
    }
    checkMembership(message.envelope().getMembershipResponse().getMembership());
    FeatureLevel level = sender.getHost().getEnvironment().getFeatureLevel();
    // A coordinator may store the level and crash before any message shows it.
    if (level.getActiveLevel() > level.getSupportedLevel()
        || (level.getActiveLevel() > loggedLevel && !sender.hasRole(Role.COORDINATOR))) {
      throw createViolation(
          "%s uses level=%d with supportedLevel=%d and loggedLevel=%d"
              .formatted(sender, level.getActiveLevel(), level.getSupportedLevel(), loggedLevel));
    }
  }

  private void checkMembership(Membership membership) {
    if (membership.getFeatureLevel() <= loggedLevel) {
      return;
    }
    loggedLevel = membership.getFeatureLevel();
    cluster.getSimulator().countOccurrence("upgrade_finalized");
    for (WorkerMember member : Members.indexMembers(membership).values()) {
      // A node that the first file lacks may have joined after the level was logged.
      if (member.getState() != WorkerMember.State.REMOVED
          && cluster.getSpec().findNode(member.getName()).isPresent()
          && cluster.getNode(member.getName()).getHost().getMaxInstalledLevel() < loggedLevel) {
        throw createViolation(
            "level=%d is logged, but %s never supported it"
                .formatted(loggedLevel, member.getName()));
      }
    }
  }
}
