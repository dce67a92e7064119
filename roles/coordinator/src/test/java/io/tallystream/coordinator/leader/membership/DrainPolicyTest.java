package io.tallystream.coordinator.leader.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.Command.FinishRepairRound;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainPolicyTest {
  @ParameterizedTest
  @CsvSource({
    // runsAttempt, unreachableIndex, informedCount, repairRoundCount, expectedDrained
    "false, -1, 3, 3, true",
    "true,  -1, 3, 3, false",
    "true,   2, 2, 3, true",
    "false,  0, 3, 3, false",
    "false, -1, 2, 3, false",
    "false, -1, 3, 2, false",
  })
  void findsThirdWorkerOnceNothingDependsOnIt(
      boolean runsAttempt,
      int unreachableIndex,
      int informedCount,
      int repairRoundCount,
      boolean expectedDrained) {
    TestCluster cluster =
        TestCluster.createSettled(3, 1, Map.of())
            .runAttempt(0, runsAttempt ? 2 : 1, 0)
            .drainWorker(2);
    long version = cluster.metadata.getMembership().getVersion();
    IntStream.range(0, informedCount)
        .forEach(index -> cluster.report(index, report -> report.setMembershipVersion(version)));
    if (unreachableIndex >= 0) {
      cluster.disconnectWorker(unreachableIndex);
    }
    for (int round = 1; round <= repairRoundCount; round++) {
      cluster.state.repair.finishRound(
          new FinishRepairRound(true, true, Map.of()), cluster.nowMillis + round);
    }
    assertThat(DrainPolicy.findDrainedWorker(cluster.state, cluster.metadata, Set.of()))
        .isEqualTo(Optional.of(cluster.getWorker(2)).filter(worker -> expectedDrained));
  }
}
