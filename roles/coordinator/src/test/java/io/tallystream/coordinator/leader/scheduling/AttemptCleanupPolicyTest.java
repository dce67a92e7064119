package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.ShardPrimary;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class AttemptCleanupPolicyTest {
  /** Eight workers. The only partition runs on w0, and w0 to w2 store its checkpoint of batch 2. */
  private final PolicyTable table =
      new PolicyTable(
          AttemptCleanupPolicy::new,
          () ->
              TestCluster.createSettled(8, 1, Map.of())
                  .publishBatches(6)
                  .releaseBatches(2)
                  .storeCheckpoint(0, 2, 0, 1, 2)
                  .runAttempt(0, 0, 6));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("only attempt", cluster -> {}),
        table.createRow("loading move", cluster -> cluster.startBackgroundLoad(0, 1)),
        table.createRow(
            "loading move whose source has failed",
            cluster -> cluster.startBackgroundLoad(0, 1).disconnectWorker(0),
            "stop p0 on w1: OBSOLETE"),
        table.createRow(
            "shard lost a commit",
            cluster -> cluster.reportShard(shard -> shard.setCommittedBatches(0, 5)),
            "stop p0 on w0: COMMITS_LOST"),
        table.createRow(
            "commit after the last status",
            cluster ->
                cluster
                    .planBatches(7)
                    .reportProgress(
                        0, progress -> progress.setAppliedBatch(7).setCommittedBatch(7))),
        table.createRow(
            "new generation of the shard",
            cluster -> cluster.reportShard(shard -> shard.setGeneration(1)),
            "stop p0 on w0: OBSOLETE"),
        table.createRow(
            "attempt behind the release",
            cluster -> cluster.runAttempt(0, 1, 3).releaseBatches(4),
            "stop p0 on w1: OBSOLETE"),
        table.createRow(
            "later view of the shard",
            cluster -> {
              cluster.appendEntry(
                  MetadataEntry.newBuilder()
                      .setShardPrimary(ShardPrimary.newBuilder().setViewNumber(1).setNode("l0")));
              cluster.state.shards.applyLoggedPrimary(0);
              cluster.advanceTime(0);
            },
            "redirect p0 on w0 to view 1"),
        table.createRow(
            "original returns ahead of its replay",
            cluster -> cluster.runAttempt(0, 1, 3, StartReason.RECOVERY),
            "stop p0 on w1: RECOVERY_CANCELED"),
        table.createRow(
            "target of a move still replays",
            cluster -> cluster.runAttempt(0, 1, 3, StartReason.MOVE)),
        table.createRow(
            "target of a move has caught up",
            cluster -> cluster.runAttempt(0, 1, 6, StartReason.MOVE),
            "stop p0 on w0: SURPLUS"),
        table.createRow(
            "replaced worker may return",
            cluster ->
                cluster
                    .disconnectWorker(0)
                    .runAttempt(0, 1, 6, StartReason.RECOVERY)
                    .advanceTime(9_999)),
        table.createRow(
            "replaced worker is lost",
            cluster ->
                cluster
                    .disconnectWorker(0)
                    .runAttempt(0, 1, 6, StartReason.RECOVERY)
                    .advanceTime(10_000),
            "stop p0 on w0: SURPLUS"));
  }
}
