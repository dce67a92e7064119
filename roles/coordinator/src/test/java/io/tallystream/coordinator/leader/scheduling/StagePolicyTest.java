package io.tallystream.coordinator.leader.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.protocol.proto.StateSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StagePolicyTest {
  /** Two stages of one partition each. The ledger has batch 6, and the checkpoints batch 2. */
  private final TestCluster cluster =
      TestCluster.createSettled(4, 2, Map.of())
          .report(0, report -> report.setLaterStageCount(1))
          .reportShard(shard -> shard.setStoresState(true))
          .publishBatches(6)
          .releaseBatches(2);

  @Test
  void startsEarlierStageFromBatchOfLaterStagesReplay() {
    assertThat(listStartBatches()).containsExactly(6L);

    cluster.runAttempt(1, 1, 2, StartReason.RECOVERY);
    assertThat(listStartBatches()).containsExactly(2L);

    cluster.startBackgroundLoad(1, 2);
    assertThat(listStartBatches()).containsExactly(2L);

    cluster.reportProgress(1, progress -> progress.setAppliedBatch(6).setCommittedBatch(6));
    assertThat(listStartBatches()).containsExactly(6L);
  }

  private List<Long> listStartBatches() {
    return StateSources.listSources(cluster.state, cluster.metadata, 0).stream()
        .map(StateSource::getBatch)
        .toList();
  }
}
