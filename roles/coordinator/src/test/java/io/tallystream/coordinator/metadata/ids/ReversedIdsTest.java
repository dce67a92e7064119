package io.tallystream.coordinator.metadata.ids;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MetadataSnapshot;
import org.junit.jupiter.api.Test;

class ReversedIdsTest {
  private ReversedIds ids = new ReversedIds();
  private int planVersion = 5;

  @Test
  void appliesASkippedReversalAgainOnce() {
    assertThat(isApplied(/* batch= */ 3, /* unreversedBatch= */ 0)).isTrue();
    assertThat(isApplied(/* batch= */ 4, /* unreversedBatch= */ 0)).isFalse();
    assertThat(isApplied(/* batch= */ 6, /* unreversedBatch= */ 5)).isTrue();
    assertThat(isApplied(/* batch= */ 6, /* unreversedBatch= */ 5)).isFalse();
  }

  @Test
  void ignoresARetryThatPrecedesAnotherReversalAfterASnapshot() {
    assertThat(isApplied(/* batch= */ 3, /* unreversedBatch= */ 0)).isTrue();
    assertThat(isApplied(/* batch= */ 6, /* unreversedBatch= */ 5)).isTrue();
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    ids.writeSnapshot(snapshot);
    ids = new ReversedIds();
    ids.readSnapshot(snapshot.build());

    assertThat(isApplied(/* batch= */ 7, /* unreversedBatch= */ 5)).isFalse();
  }

  @Test
  void ignoresARetryBeforePlanVersion5() {
    planVersion = 4;
    assertThat(isApplied(/* batch= */ 3, /* unreversedBatch= */ 0)).isTrue();
    assertThat(isApplied(/* batch= */ 6, /* unreversedBatch= */ 5)).isFalse();
  }

  /** Plans a reversal of one fixed id. */
  private boolean isApplied(long batch, long unreversedBatch) {
    Columns records = new Columns(new Schema(JobSchemas.RECORD_ID_FIELDS), 1);
    records.addRows(1);
    ControlCommand planned =
        ids.planCommand(
            ReversalCommands.createCommand("id", records, 0, unreversedBatch),
            BatchHeader.newBuilder().setBatch(batch).setPlanVersion(planVersion));
    return ReversalCommands.getRepeatedRows(ReversalCommands.parseReversal(planned)).isEmpty();
  }
}
