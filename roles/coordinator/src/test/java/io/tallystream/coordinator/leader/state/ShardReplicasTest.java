package io.tallystream.coordinator.leader.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ShardReplicasTest {
  private static final long RELEASED_BATCH = 10;
  private static final String PRIMARY = "ledger-0";
  private static final String COPY = "ledger-2";

  private final ShardReplicas replicas =
      new ShardReplicas(
          List.of(createNode(PRIMARY, "a"), createNode("ledger-1", "a"), createNode(COPY, "b")),
          ShardPrimary.newBuilder().setNode(PRIMARY).build(),
          600);
  private String unreachableDomain = "";

  @Test
  void movesSoonerWhenTheWorkersOfThePrimariesDomainAreUnreachable() {
    recordStatus(PRIMARY, 20);
    unreachableDomain = "b";
    assertThat(countRoundsUntilFailover(() -> recordStatus(COPY, 20))).isEqualTo(7);

    recordStatus(PRIMARY, 20);
    unreachableDomain = "a";
    assertThat(countRoundsUntilFailover(() -> recordStatus(COPY, 20))).isEqualTo(3);
  }

  @Test
  void countsSilenceFromBeforeTheEpochUntilThePrimaryAnswers() {
    replicas.adoptSilence(60_000);
    replicas.startRound(RELEASED_BATCH);
    recordStatus(COPY, 20);
    assertThat(replicas.findSuccessor(20, unreachableDomain::equals)).isPresent();

    recordStatus(PRIMARY, 20);
    assertThat(replicas.findSuccessor(20, unreachableDomain::equals)).isEmpty();
  }

  @Test
  void placesTheCopyInAnotherDomain() {
    replicas.startRound(RELEASED_BATCH);
    assertThat(replicas.getViews()).extracting(view -> view.name).containsExactly(PRIMARY, COPY);
    assertThat(replicas.getRole(replicas.getView(COPY))).isEqualTo(Fence.Role.COPY);
  }

  @Test
  void countsNoSilenceWhileTheCopyIsSilentToo() {
    recordStatus(PRIMARY, 20);
    recordStatus(COPY, 20);
    for (int round = 0; round < 40; round++) {
      replicas.startRound(RELEASED_BATCH);
    }
    assertThat(countRoundsUntilFailover(() -> recordStatus(COPY, 20))).isEqualTo(4);
  }

  @Test
  void rebuildsOnLaggingCopyOnlyAfterThirtySeconds() {
    recordStatus(PRIMARY, 20);
    assertThat(countRoundsUntilFailover(() -> recordStatus(COPY, RELEASED_BATCH - 1)))
        .isEqualTo(301);
  }

  @Test
  void movesSharedSinkQuicklyFromSilentNodeAndSlowlyFromBusyOne() {
    recordStatus(PRIMARY, 20);
    Runnable heartbeats = () -> List.of(PRIMARY, COPY).forEach(this::recordHeartbeat);
    assertThat(countRoundsUntilFailover(heartbeats)).isEqualTo(101);
    recordStatus(PRIMARY, 20);
    assertThat(countRoundsUntilFailover(() -> recordHeartbeat(COPY))).isEqualTo(7);
  }

  @Test
  void doublesTheTimeoutOfASharedSinkAtEachMoveUntilABatchIsPublished() {
    recordStatus(PRIMARY, 20);
    assertThat(List.of(moveBusyPrimary(), moveBusyPrimary(), moveBusyPrimary()))
        .extracting(roundCount -> roundCount / 100)
        .containsExactly(1, 2, 4);
    recordStatus(replicas.getPrimary().name, 21);
    assertThat(moveBusyPrimary()).isEqualTo(101);
  }

  /** Returns the number of rounds after which a primary that sends only heartbeats is replaced. */
  private int moveBusyPrimary() {
    for (int roundCount = 1; roundCount < 1_000; roundCount++) {
      List.of(PRIMARY, COPY).forEach(this::recordHeartbeat);
      replicas.startRound(RELEASED_BATCH);
      Optional<ShardView> successor = replicas.findSuccessor(20, unreachableDomain::equals);
      if (successor.isPresent()) {
        replicas.applyAssignment(
            ShardPrimary.newBuilder()
                .setNode(successor.get().name)
                .setViewNumber(replicas.getAssignment().getViewNumber() + 1)
                .build());
        return roundCount;
      }
    }
    return -1;
  }

  @Test
  void limitsReleasesUntilTheCopyIsLost() {
    recordStatus(PRIMARY, 20);
    recordStatus(COPY, 15);
    replicas.startRound(RELEASED_BATCH);
    assertThat(replicas.getStandbyBatch()).isEqualTo(15);
    for (int round = 0; round < 50; round++) {
      replicas.startRound(RELEASED_BATCH);
    }
    assertThat(replicas.getStandbyBatch()).isEqualTo(Long.MAX_VALUE);
    assertThat(replicas.hasCurrentStandby()).isFalse();
  }

  @Test
  void rebuildsInThePrimariesDomainOnceEveryOtherNodeIsLost() {
    for (int round = 0; round < 60; round++) {
      recordStatus(PRIMARY, 20);
      replicas.startRound(RELEASED_BATCH);
    }
    assertThat(replicas.findView("ledger-1").map(replicas::getRole)).contains(Fence.Role.COPY);

    for (int round = 0; round < 10; round++) {
      recordStatus("ledger-1", 20);
      replicas.startRound(RELEASED_BATCH);
    }
    assertThat(replicas.hasCurrentStandby()).isFalse();
    assertThat(replicas.findSuccessor(20, unreachableDomain::equals).map(view -> view.name))
        .contains("ledger-1");
  }

  private int countRoundsUntilFailover(Runnable answers) {
    for (int roundCount = 1; roundCount < 1_000; roundCount++) {
      answers.run();
      replicas.startRound(RELEASED_BATCH);
      Optional<ShardView> successor = replicas.findSuccessor(20, unreachableDomain::equals);
      if (successor.isPresent()) {
        assertThat(successor.get().name).isEqualTo(COPY);
        return roundCount;
      }
    }
    return -1;
  }

  private void recordStatus(String name, long publishedBatch) {
    ShardView view = replicas.getView(name);
    view.status =
        ShardStatus.newBuilder().setStatusNumber(1).setPublishedBatch(publishedBatch).build();
    view.fenced = true;
    view.silentRounds = 0;
    view.statusSilentRounds = 0;
    view.uptimeMillis = 60_000;
  }

  private void recordHeartbeat(String name) {
    ShardView view = replicas.getView(name);
    view.sharesSink = true;
    view.silentRounds = 0;
    view.uptimeMillis = 60_000;
  }

  private static NodeSpec createNode(String name, String domain) {
    return new NodeSpec(name, Role.LEDGER, domain, name, 1, 2, 3);
  }
}
