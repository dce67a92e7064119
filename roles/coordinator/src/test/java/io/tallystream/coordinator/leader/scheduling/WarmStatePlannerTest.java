package io.tallystream.coordinator.leader.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.WarmStateCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Partitions 0 and 2 are in shard 0, whose primary is beside w0 and whose standby is beside w1. */
class WarmStatePlannerTest {
  @ParameterizedTest
  @CsvSource({
    // workerIndex, secondOwnerIndex, stateMebibytes, standbyBatch, expectedPartitions
    "1, 0,   1, 6, '[0, 2]'",
    "0, 0,   1, 6, '[]'",
    "2, 0,   1, 6, '[]'",
    "1, 2,   1, 6, '[0]'",
    "1, 0, 300, 6, '[0]'",
    "1, 0,   1, 3, '[]'",
  })
  void namesPartitionsThatWouldBeLostWithTheirPrimary(
      int workerIndex,
      int secondOwnerIndex,
      long stateMebibytes,
      long standbyBatch,
      String expectedPartitions) {
    List<NodeSpec> nodes = new ArrayList<>(TestCluster.createSpec(3, 0, 4, Map.of()).nodes());
    List.of(0, 1)
        .forEach(
            index ->
                nodes.add(
                    new NodeSpec("l" + index, Role.LEDGER, "w" + index, "l" + index, 1, 2, 3)));
    TestCluster cluster =
        TestCluster.createSettled(new ClusterSpec("test", 4, 1_000, false, nodes, Map.of()))
            .publishBatches(6)
            .runAttempt(0, 0, 6)
            .runAttempt(2, secondOwnerIndex, 6)
            .reportProgress(0, progress -> progress.setStateBytes(stateMebibytes << 20))
            .reportShard(shard -> shard.setStoresState(true).setUptimeMillis(1));
    ShardView standby = cluster.state.shards.getReplicaSets().get(0).getView("l1");
    assertThat(
            standby.acceptStatus(
                cluster.state.shards.getShard(0).getStatus().toBuilder()
                    .setPublishedBatch(standbyBatch)
                    .build(),
                Long.MAX_VALUE,
                cluster.nowMillis))
        .isTrue();
    standby.setFenced(true);
    List<WarmStateCommand> commands =
        new WarmStatePlanner(cluster.state, cluster.metadata)
            .planCommands(cluster.getWorker(workerIndex));
    assertThat(commands.stream().flatMap(command -> command.getPartitionsList().stream()).toList())
        .hasToString(expectedPartitions);
    assertThat(commands).allMatch(command -> command.getSource().getNode().equals("l1"));
  }
}
