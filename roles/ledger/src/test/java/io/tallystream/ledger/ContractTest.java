package io.tallystream.ledger;

import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_CHECKSUM_CONFLICT;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_COMMITTED;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_DUPLICATE;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_RETRY;
import static io.tallystream.protocol.proto.CommitStatus.COMMIT_STATUS_STALE_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.ledger.read.LedgerStatus;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Discard;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.Publish;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ContractTest {
  private final LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
  private final JobModel job = ledger.job;

  @Test
  void firstWriteWinsAndOtherContentIsAConflict() {
    PartitionOutput output = job.getOutput(1, 0);
    assertThat(ledger.commitOutput(output)).isEqualTo(COMMIT_STATUS_COMMITTED);
    assertThat(ledger.commitOutput(output)).isEqualTo(COMMIT_STATUS_DUPLICATE);
    PartitionOutput different = output.toBuilder().clearRows().setOutputHash(5).build();
    assertThat(ledger.commitOutput(different)).isEqualTo(COMMIT_STATUS_CHECKSUM_CONFLICT);
    assertThat(ledger.fenceShard(0).getConflict()).contains("batch=1, partition=0");
    assertThat(ledger.readStatus(0).value()).contains(new LedgerStatus(0, 1, 1, 0, 1, 0));

    ledger.publishThrough(1);
    assertThat(ledger.commitOutput(different)).isEqualTo(COMMIT_STATUS_CHECKSUM_CONFLICT);
    ledger.checkLedger(1, 1);
  }

  @Test
  void commitNeedsItsPredecessorWithTheRightHash() {
    PartitionOutput second = job.getOutput(2, 0);
    assertThat(ledger.commitOutput(second)).isEqualTo(COMMIT_STATUS_RETRY);
    ledger.commitOutput(job.getOutput(1, 0));
    assertThat(ledger.commitOutput(second.toBuilder().setPreviousHash(5).build()))
        .isEqualTo(COMMIT_STATUS_CHECKSUM_CONFLICT);
    assertThat(ledger.commitOutput(second)).isEqualTo(COMMIT_STATUS_COMMITTED);
    assertThat(ledger.fenceShard(0).getCommittedBatchesList()).containsExactly(2L, 0L, 0L, 0L);
  }

  @Test
  void lowerEpochChangesNothingAndIsCounted() {
    ledger.commitBatch(1);
    ledger.epoch = 3;
    long startNonce = ledger.fenceShard(0).getStartNonce();
    assertThat(ledger.commitOutput(job.getOutput(2, 0), 2, 0)).isEqualTo(COMMIT_STATUS_STALE_EPOCH);
    assertThat(ledger.sendFence(0, 2, startNonce).getEpoch()).isEqualTo(3);
    Publish.Builder publish = Publish.newBuilder().setEpoch(2).setManifest(job.getManifest(1));
    assertThat(ledger.sendRequest(0, Envelope.newBuilder().setPublish(publish)).getPublishedBatch())
        .isZero();
    Discard.Builder discard = Discard.newBuilder().setEpoch(2).setRebuild(true);
    assertThat(ledger.sendRequest(0, Envelope.newBuilder().setDiscard(discard)).getGeneration())
        .isZero();
    assertThat(ledger.readStatus(0).value().orElseThrow().staleEpochWrites()).isEqualTo(4);
  }

  @Test
  void restartedShardWaitsForAFenceWithItsNewNonce() {
    ledger.publishThrough(2);
    long oldNonce = ledger.getLastStatus(0).getStartNonce();
    ledger.getHost("ledger-0").cutPower();
    ledger.getHost("ledger-0").restartProcess();
    ShardStatus status = ledger.sendFence(0, 9, oldNonce);
    assertThat(status.getFenced()).isFalse();
    assertThat(status.getEpoch()).isEqualTo(1);
    assertThat(ledger.commitOutput(job.getOutput(3, 0))).isEqualTo(COMMIT_STATUS_RETRY);
    assertThat(ledger.readStatus(0).value()).isEmpty();
    ledger.fenceShard(0);
    ledger.checkLedger(1, 2);
  }

  @Test
  void publishNeedsEveryPartitionOfTheNextBatch() {
    ledger.commitOutput(job.getOutput(1, 0));
    assertThat(ledger.sendPublish(0, job.getManifest(1)).getPublishedBatch()).isZero();
    ledger.commitBatch(1);
    ledger.commitBatch(2);
    assertThat(ledger.sendPublish(0, job.getManifest(2)).getPublishedBatch()).isZero();
    ledger.checkLedger(1, 0);
    assertThat(ledger.sendPublish(0, job.getManifest(1)).getPublishedBatch()).isEqualTo(1);
    ledger.checkLedger(1, 1);
  }

  @Test
  void wrongControlTotalsBlockTheBatchUntilItIsDiscarded() {
    PartitionOutput output = job.getOutput(1, 0);
    ledger.commitOutput(
        output.toBuilder().setTotals(ControlTotals.newBuilder().setProcessed(1)).build());
    ledger.commitBatch(1);
    ShardStatus status = ledger.sendPublish(0, job.getManifest(1));
    assertThat(status.getPublishedBatch()).isZero();
    assertThat(status.getConflict()).contains("record_count");

    status = ledger.sendDiscard(0, 0, false);
    assertThat(status.getConflict()).isEmpty();
    assertThat(status.getCommittedBatchesList()).containsOnly(0L);
    assertThat(ledger.commitOutput(output, 1, 0)).isEqualTo(COMMIT_STATUS_STALE_EPOCH);
    ledger.commitBatch(1);
    assertThat(ledger.sendDiscard(0, 0, false).getCommittedBatchesList()).containsOnly(1L);
    ledger.publishThrough(1);
    ledger.checkLedger(1, 1);
  }

  @Test
  void manifestMustMatchItsOwnRuns() {
    ledger.commitBatch(1);
    Manifest manifest = job.getManifest(1).toBuilder().clearAcceptedRuns().build();
    assertThat(ledger.sendPublish(0, manifest).getConflict()).contains("the runs hold 0 records");
  }

  @Test
  void refusesMalformedCommits() {
    Columns negativeTotal = JobModel.createKey(1);
    negativeTotal.setLong(2, 0, -1);
    EncodedRows valid = RowCodec.encodeRows(JobModel.createKey(1));
    PartitionOutput output = job.getOutput(1, 0);
    List<PartitionOutput.Builder> malformed =
        List.of(
            output.toBuilder().setRows(RowCodec.encodeRows(negativeTotal)),
            output.toBuilder().setRows(valid.toBuilder().setRowCount(Integer.MAX_VALUE)),
            output.toBuilder()
                .setFinalRows(valid.toBuilder().setColumns(valid.getColumns().substring(1))),
            output.toBuilder()
                .setRows(
                    valid.toBuilder()
                        .setColumns(valid.getColumns().concat(ByteString.copyFromUtf8("x")))),
            output.toBuilder().setRejects(valid),
            output.toBuilder().addFilteredCounts(1),
            output.toBuilder().setPartition(LedgerFixture.PARTITION_COUNT),
            output.toBuilder().setBatch(0));
    for (PartitionOutput.Builder candidate : malformed) {
      assertThat(ledger.commitOutput(candidate.build())).isEqualTo(COMMIT_STATUS_CHECKSUM_CONFLICT);
    }
    assertThat(ledger.fenceShard(0).getCommittedBatchesList()).containsOnly(0L);
  }

  @Test
  void conflictEndsWhenALaterJobVersionIsPublished() {
    ledger.publishThrough(1);
    ledger.commitOutput(job.getOutput(1, 0).toBuilder().setOutputHash(5).build());
    ledger.publishThrough(2);
    assertThat(ledger.fenceShard(0).getConflict()).isNotEmpty();

    ledger.commitBatch(3);
    Manifest.Builder upgrade = job.getManifest(3).toBuilder();
    upgrade.setHeader(
        upgrade.getHeader().toBuilder().setJobVersion(JobVersion.newBuilder().setNumber(2)));
    assertThat(ledger.sendPublish(0, upgrade.build()).getConflict()).isEmpty();
  }

  @Test
  void conflictOutlastsRestartBeforeItsBatchIsPublished() {
    commitConflictingOutputs(2);
    ledger.getHost("ledger-0").cutPower();
    ledger.getHost("ledger-0").restartProcess();
    assertThat(ledger.fenceShard(0).hasPublishedConflict()).isFalse();

    ledger.publishThrough(3);
    assertThat(ledger.fenceShard(0).getPublishedConflict().getBatch()).isEqualTo(2);
  }

  @Test
  void conflictOutlastsDiscardBeforeItsBatchIsPublished() {
    commitConflictingOutputs(2);
    ledger.sendDiscard(0, 0, false);

    ledger.publishThrough(3);
    assertThat(ledger.fenceShard(0).getPublishedConflict().getBatch()).isEqualTo(2);
  }

  @Test
  void conflictEndsIfAnotherPlanOfItsBatchIsPublished() {
    PartitionOutput.Builder replaced = job.getOutput(1, 0).toBuilder().setPlanHash(12_345);
    ledger.commitOutput(replaced.build());
    assertThat(ledger.commitOutput(replaced.setOutputHash(5).build()))
        .isEqualTo(COMMIT_STATUS_CHECKSUM_CONFLICT);
    ledger.sendDiscard(0, 0, false);

    ledger.publishThrough(2);
    assertThat(ledger.fenceShard(0).hasPublishedConflict()).isFalse();
  }

  private void commitConflictingOutputs(long batch) {
    ledger.publishThrough(batch - 1);
    PartitionOutput.Builder output =
        job.getOutput(batch, 0).toBuilder()
            .setPlanHash(job.getManifest(batch).getHeader().getPlanHash());
    ledger.commitOutput(output.build());
    assertThat(ledger.commitOutput(output.setOutputHash(5).build()))
        .isEqualTo(COMMIT_STATUS_CHECKSUM_CONFLICT);
  }

  @Test
  void rejectMetricIncludesReusedIds() {
    job.addUnverifiedDuplicates(1, 5);
    ledger.publishThrough(1);

    assertThat(ledger.getMetric("ledger-0", "ledger_rejected_records_total"))
        .isEqualTo(job.getRejects(1).size());
  }
}
