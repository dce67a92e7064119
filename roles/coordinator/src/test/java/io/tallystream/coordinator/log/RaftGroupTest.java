package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftGroupTest {
  @ParameterizedTest
  @CsvSource({"1000,400", "65536,2048"})
  void scalesLeaderTimeoutWithThePartitionsThatEachTickVisits(
      int partitionCount, long expectedMillis) {
    NodeSpec node = new NodeSpec("coordinator-0", Role.COORDINATOR, "host", "host", 1, 2, 0);
    ClusterSpec spec =
        new ClusterSpec("test", partitionCount, 1000, false, List.of(node), Map.of());

    assertThat(RaftGroup.fromSpec(spec, node.name()).leaderTimeoutMillis())
        .isEqualTo(expectedMillis);
  }
}
