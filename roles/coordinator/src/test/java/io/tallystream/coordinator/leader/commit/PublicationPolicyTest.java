package io.tallystream.coordinator.leader.commit;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.CommittedPlan;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.OutputDigests;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class PublicationPolicyTest {
  /** Batch 2 is released, batch 4 published, and batch 5 planned. */
  private final PolicyTable table =
      new PolicyTable(
          PublicationPolicy::new,
          () ->
              TestCluster.createSettled(3, 1, Map.of())
                  .publishBatches(4)
                  .releaseBatches(2)
                  .planBatches(5));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("uncommitted", cluster -> {}),
        table.createRow("committed", cluster -> commitBatch(cluster, totals -> {}), "intent 5"),
        table.createRow(
            "intent logged",
            cluster -> logIntent(commitBatch(cluster, totals -> {}), 0),
            "publish 5 with 1 totals"),
        table.createRow(
            "manifest that a shard would refuse",
            PublicationPolicyTest::commitInvalidRun,
            "raise manifest_invalid"),
        table.createRow(
            "missing record",
            cluster -> commitBatch(cluster, totals -> totals.setFiltered(0)),
            "raise control_totals"),
        table.createRow(
            "lost row",
            cluster -> commitBatch(cluster, totals -> totals.setEmittedRows(1)),
            "raise control_totals"),
        table.createRow(
            "altered row, past the discard delay",
            cluster ->
                commitBatch(cluster, totals -> totals.setShuffleChecksum(7)).advanceTime(5_001),
            "raise control_totals",
            "discard",
            "RestartPublicationWait[]"),
        table.createRow(
            "other output than that of the intent",
            cluster -> logIntent(commitBatch(cluster, totals -> {}), 9),
            "raise checksum_conflict"),
        table.createRow(
            "conflict",
            cluster ->
                cluster.reportShard(shard -> shard.setConflict("batch=5")).advanceTime(5_001),
            "raise checksum_conflict",
            "discard",
            "RestartPublicationWait[]"),
        table.createRow(
            "commit of a replaced plan",
            cluster ->
                commitBatch(cluster, totals -> {})
                    .reportShard(
                        shard ->
                            shard.addCommittedPlans(
                                CommittedPlan.newBuilder().setBatch(5).setPlanHash(9))),
            "discard"),
        table.createRow(
            "shard behind, within lineage",
            cluster ->
                commitBatch(cluster, totals -> {}).reportShard(shard -> shard.setPublishedBatch(2)),
            "publish 3 with 1 totals"),
        table.createRow(
            "shard behind the release",
            cluster -> cluster.reportShard(shard -> shard.setPublishedBatch(1)),
            "reseed"),
        table.createRow(
            "bootstrap missing",
            cluster ->
                cluster.reportShard(shard -> shard.setRebuilding(true).setCommittedBatches(0, -1))),
        table.createRow(
            "bootstraps complete",
            cluster ->
                cluster.reportShard(shard -> shard.setRebuilding(true).setCommittedBatches(0, 2)),
            "publish 2 with 0 totals"),
        table.createRow(
            "bootstrap whose lineage is released",
            cluster ->
                cluster.reportShard(shard -> shard.setRebuilding(true).setCommittedBatches(0, 1)),
            "reseed"),
        table.createRow(
            "bootstrap past the release",
            cluster ->
                cluster.reportShard(shard -> shard.setRebuilding(true).setLatestBootstrapBatch(3)),
            "reseed"),
        table.createRow(
            "short audit trail",
            cluster ->
                cluster.reportShard(
                    shard ->
                        shard
                            .setRebuilding(true)
                            .setCommittedBatches(0, -1)
                            .setLongestAuditReplicaBatch(1)),
            "raise audit_trail_missing"));
  }

  private static TestCluster commitBatch(
      TestCluster cluster, Consumer<ControlTotals.Builder> change) {
    ControlTotals.Builder totals =
        ControlTotals.newBuilder()
            .setProcessed(TestCluster.RECORDS_PER_BATCH - 3)
            .setFiltered(2)
            .setRejected(1);
    change.accept(totals);
    return cluster.reportShard(shard -> shard.setNextTotals(totals));
  }

  private static void logIntent(TestCluster cluster, long digest) {
    cluster.appendEntry(
        MetadataEntry.newBuilder()
            .setPublishIntent(5)
            .setOutputDigests(OutputDigests.newBuilder().setBatch(5).addDigests(digest)));
  }

  /** Plans and commits batch 6, whose run passes the greatest sequence. */
  private static void commitInvalidRun(TestCluster cluster) {
    RunList runs = new RunList();
    runs.addRun(1, 2, Long.MAX_VALUE - 1, TestCluster.RECORDS_PER_BATCH, 0);
    BatchAllocation.Builder allocation =
        BatchAllocation.newBuilder()
            .setPreviousPlanHash(cluster.metadata.getLastHeader().getPlanHash())
            .addRanges(
                AllocatedRange.newBuilder()
                    .setBlocks(TestCluster.createBlocks(5, 6))
                    .addBlockRuns(runs.encodeRuns()));
    commitBatch(
        cluster.publishBatches(5).appendEntry(MetadataEntry.newBuilder().setAllocation(allocation)),
        totals -> {});
  }
}
