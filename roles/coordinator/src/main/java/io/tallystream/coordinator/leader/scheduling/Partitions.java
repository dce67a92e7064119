package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.ClusterSpec;
import java.util.stream.IntStream;

/** What the policies of attempts share about a partition. */
final class Partitions {
  private Partitions() {}

  /** Returns the partitions whose shard can take an attempt's commits now. */
  static int[] listSchedulable(ClusterState state, Metadata metadata) {
    if (!state.attempts.isPlacementEnabled() || !state.publication.hasFencedAll()) {
      return new int[0];
    }
    long releasedBatch = metadata.getPlans().getLatestReleasedCheckpointBatch();
    return IntStream.range(0, state.cluster.partitionCount())
        .filter(
            partition -> {
              ShardView shard = state.shards.getShard(partition);
              return shard.isFenced()
                  && state.shards.canResume(partition)
                  && (shard.getStatus().getRebuilding()
                      || shard.getStatus().getPublishedBatch() >= releasedBatch);
            })
        .toArray();
  }

  /**
   * A standby attempt removes the replay from a partition's recovery, but doubles its reduce CPU,
   * memory and ledger writes, so the default is none. Use it where recovery from lineage is too
   * slow, such as with an expensive map function. See journal/recovery.md.
   */
  static int getExpectedAttemptCount(ClusterSpec cluster, int partition) {
    return partition * 100L
            < cluster.getSetting(CoordinatorSettings.STANDBY_PERCENT) * cluster.partitionCount()
        ? 2
        : 1;
  }
}
