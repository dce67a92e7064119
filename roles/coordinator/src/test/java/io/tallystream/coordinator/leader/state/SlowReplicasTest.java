package io.tallystream.coordinator.leader.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four nodes and shards, with one batch in ten rounds. The subject is node 1. */
class SlowReplicasTest {
  private static final String SUBJECT = "ledger-1";
  private static final List<NodeSpec> NODES =
      IntStream.range(0, 4)
          .mapToObj(
              index -> new NodeSpec("ledger-" + index, Role.LEDGER, "d" + index, "h", 1, 2, 3))
          .toList();

  private final List<ShardReplicas> shards =
      IntStream.range(0, 4)
          .mapToObj(
              index ->
                  new ShardReplicas(
                      NODES,
                      ShardPrimary.newBuilder()
                          .setShardIndex(index)
                          .setNode("ledger-" + index)
                          .build(),
                      600))
          .toList();
  private int round = 10_000;
  private int handoverCount;

  @Test
  void toleratesOnlyShortDelaysUnderLoad() {
    shards.forEach(replicas -> replicas.setLoaded(true));
    runRounds(200, now -> 0, now -> 0);
    runRounds(600, now -> 4, now -> 0);
    assertThat(handoverCount).isZero();

    runRounds(100, now -> 15, now -> 0);
    assertThat(handoverCount).isOne();
  }

  @Test
  void movesShardFromSlowPrimaryAndReturnsItOnlyAfterThatHasRecovered() {
    runRounds(200, now -> 0, now -> 0);
    runRounds(100, now -> 4, now -> 0);
    assertThat(shards.get(1).getPrimary().name).isEqualTo("ledger-2");

    runRounds(3_000, now -> 4, now -> 0);
    assertThat(handoverCount).isOne();

    runRounds(200, now -> 0, now -> 0);
    assertThat(shards.get(1).getPrimary().name).isEqualTo(SUBJECT);
  }

  @Test
  void movesNothingForOneDelayOfTwoSeconds() {
    runRounds(200, now -> 0, now -> 0);
    int startRound = round;
    runRounds(20, now -> now - startRound, now -> 0);
    runRounds(200, now -> 0, now -> 0);

    assertThat(handoverCount).isZero();
  }

  @Test
  void addsCopyBesideOneThatFallsBehindUntilThatHasCaughtUp() {
    runRounds(200, now -> 0, now -> 0);
    int startRound = round;
    runRounds(600, now -> (now - startRound) * 2 / 3, now -> 0);
    assertThat(listSelectedStandbys(0)).containsExactly(SUBJECT, "ledger-2");

    runRounds(3, now -> 0, now -> 0);
    assertThat(listSelectedStandbys(0)).containsExactly(SUBJECT);
  }

  @Test
  void addsNoCopyBesideOneThatCatchesUp() {
    int startRound = round;
    runRounds(600, now -> 5_000 - 5 * (now - startRound), now -> 0, false);

    assertThat(listSelectedStandbys(0)).containsExactly(SUBJECT);
  }

  @Test
  void changesNothingWhileAllCopiesFallBehind() {
    runRounds(200, now -> 0, now -> 0);
    int startRound = round;
    IntUnaryOperator lagRounds = now -> (now - startRound) * 2 / 3;
    runRounds(600, lagRounds, lagRounds, false);

    assertThat(listSelectedStandbys(0)).containsExactly(SUBJECT);
    assertThat(handoverCount).isZero();
  }

  private List<String> listSelectedStandbys(int shardIndex) {
    return shards
        .get(shardIndex)
        .streamCopies()
        .filter(standby -> standby.selected)
        .map(standby -> standby.name)
        .toList();
  }

  private void runRounds(
      int roundCount, IntUnaryOperator subjectLag, IntUnaryOperator otherStandbyLag) {
    runRounds(roundCount, subjectLag, otherStandbyLag, true);
  }

  /** The functions give the rounds by which a replica is late. */
  private void runRounds(
      int roundCount,
      IntUnaryOperator subjectLag,
      IntUnaryOperator otherStandbyLag,
      boolean delaysPrimary) {
    for (int endRound = round + roundCount; round < endRound; round++) {
      for (ShardReplicas replicas : shards) {
        for (ShardView view : replicas.getViews()) {
          boolean primary = view == replicas.getPrimary();
          int lagRounds =
              (view.name.equals(SUBJECT) ? subjectLag : otherStandbyLag).applyAsInt(round);
          recordStatus(
              view, primary && !(delaysPrimary && view.name.equals(SUBJECT)) ? 0 : lagRounds);
        }
        replicas.startRound(0);
      }
      SlowReplicas.markSlowReplicas(shards);
      shards.forEach(this::applySuccessor);
    }
  }

  private void recordStatus(ShardView view, int lagRounds) {
    view.status =
        ShardStatus.newBuilder()
            .setStatusNumber(1)
            .setPublishedBatch((round - lagRounds) / 10)
            .build();
    view.fenced = true;
    view.silentRounds = 0;
    view.statusSilentRounds = 0;
    view.uptimeMillis = 60_000;
  }

  private void applySuccessor(ShardReplicas replicas) {
    replicas
        .findSuccessor(round / 10, domain -> false)
        .ifPresent(
            successor ->
                replicas.applyAssignment(
                    replicas.getAssignment().toBuilder()
                        .setNode(successor.name)
                        .setViewNumber(++handoverCount)
                        .build()));
  }
}
