package io.tallystream.coordinator.leader.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.membership.ConfigurationPolicy.Change;
import io.tallystream.coordinator.leader.membership.ConfigurationPolicy.Decision;
import io.tallystream.coordinator.leader.membership.ConfigurationPolicy.Refusal;
import io.tallystream.coordinator.leader.membership.ConfigurationPolicy.Unchanged;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MembershipRequest;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConfigurationPolicyTest {
  private static final NodeSpec FIRST = createWorker("first", "a");
  private static final NodeSpec SECOND = createWorker("second", "b");
  private static final NodeSpec THIRD = createWorker("third", "c");
  private static final Membership LOGGED =
      Members.createInitial(createSpec(false, FIRST, SECOND), Membership.getDefaultInstance());

  @Test
  void addsWorkerOnlyIfLeaderListsItAndItWasNeverRemoved() {
    Membership removed =
        Members.replaceMembers(LOGGED, List.of(Members.toMember(THIRD, State.REMOVED)));
    ConfigurationPolicy listing = createPolicy(FIRST, SECOND, THIRD);

    assertThat(createPolicy(FIRST, SECOND).planRequest(LOGGED, createRequest(THIRD), false))
        .isInstanceOf(Unchanged.class);
    assertThat(listing.planRequest(removed, createRequest(THIRD), false))
        .isInstanceOf(Unchanged.class);
    assertThat(listWorkers(listing.planRequest(LOGGED, createRequest(THIRD), false)))
        .contains(Members.toMember(THIRD, State.ACTIVE));
  }

  @Test
  void drainsNonMemberThatHoldsUnknownBlocks() {
    assertThat(
            listWorkers(
                createPolicy(FIRST, SECOND).planRequest(LOGGED, createRequest(THIRD), true)))
        .contains(Members.toMember(THIRD, State.DRAINING));
  }

  @Test
  void refusesEditThatLeavesOneDomain() {
    NodeSpec edited = createWorker("second", "a");

    assertThat(createPolicy(FIRST, edited, THIRD).planRequest(LOGGED, createRequest(edited), false))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.alarm().getCause()).contains("one domain"));
  }

  @Test
  void passesVersionThatRestoredLogHasLost() {
    MembershipRequest request = createRequest(FIRST).toBuilder().setVersion(7).build();

    assertThat(createPolicy(FIRST, SECOND).planRequest(LOGGED, request, false))
        .isEqualTo(new Change(LOGGED.toBuilder().setVersion(8).build()));
  }

  @Test
  void logsSingleCopyButNoDeletionFromLeaderFile() {
    assertThat(createPolicy(FIRST).planLeaderChange(LOGGED)).isEmpty();
    assertThat(new ConfigurationPolicy(createSpec(true, FIRST)).planLeaderChange(LOGGED))
        .contains(LOGGED.toBuilder().setVersion(2).setSingleCopy(true).build());
  }

  @Test
  void keepsTheFeatureLevelOfARestoredCluster() {
    Membership restored = Membership.newBuilder().setFeatureLevel(5).build();

    assertThat(createPolicy(FIRST).planLeaderChange(restored).map(Members::getFeatureLevel))
        .contains(5);
  }

  @Test
  void relocationClearsAddressOfUnlistedMember() {
    NodeSpec moved = new NodeSpec("first", Role.WORKER, "a", "new-host", 1, 2, 3);

    Membership next =
        new ConfigurationPolicy(createSpec(true, moved)).planLeaderChange(LOGGED).orElseThrow();

    assertThat(next.getWorkersList())
        .extracting(WorkerMember::getHost)
        .containsExactly("new-host", "");
  }

  private static List<WorkerMember> listWorkers(Decision decision) {
    return ((Change) decision).next().getWorkersList();
  }

  private static NodeSpec createWorker(String name, String domain) {
    return new NodeSpec(name, Role.WORKER, domain, name, 1, 2, 3);
  }

  private static ClusterSpec createSpec(boolean singleCopy, NodeSpec... workers) {
    return new ClusterSpec("test", 4, 1_000, singleCopy, List.of(workers), Map.of());
  }

  private static ConfigurationPolicy createPolicy(NodeSpec... workers) {
    return new ConfigurationPolicy(createSpec(false, workers));
  }

  private static MembershipRequest createRequest(NodeSpec node) {
    return MembershipRequest.newBuilder()
        .setNode(Members.toMember(node, State.ACTIVE))
        .putAllDefinition(LOGGED.getDefinitionMap())
        .build();
  }
}
