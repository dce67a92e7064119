package io.tallystream.coordinator.metadata.ids;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MetadataSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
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
    reloadSnapshot(/* formatVersion= */ 5);

    assertThat(isApplied(/* batch= */ 7, /* unreversedBatch= */ 5)).isFalse();
  }

  @Test
  void ignoresARetryBeforePlanVersion5() {
    planVersion = 4;
    assertThat(isApplied(/* batch= */ 3, /* unreversedBatch= */ 0)).isTrue();
    assertThat(isApplied(/* batch= */ 6, /* unreversedBatch= */ 5)).isFalse();
  }

  @Test
  void keepsScatteredIdsThroughSnapshotsOfBothFormats() {
    long[] evenSequences = LongStream.range(0, 60_000).map(index -> 2 * index).toArray();
    long[] laterSequences = LongStream.of(evenSequences).map(value -> value + 120_000).toArray();
    assertThat(planReversal(laterSequences).isEmpty()).isTrue();
    assertThat(planReversal(evenSequences).isEmpty()).isTrue();

    MetadataSnapshot snapshot = reloadSnapshot(/* formatVersion= */ 4);
    assertThat(snapshot.getReversedLayerCountsList()).isEmpty();
    assertThat(RecordIdSet.decodeRuns(snapshot.getReversedRuns()).countIds()).isEqualTo(120_000);
    assertThat(reloadSnapshot(/* formatVersion= */ 5).getReversedRuns()).isEmpty();

    assertThat(ids.estimateHeapBytes(5)).isLessThan(5 * 120_000);
    assertThat(planReversal(0, 1, 1, 239_998, Long.MAX_VALUE).stream()).containsExactly(0, 2, 3);
    assertThat(ids.getIds().countIds()).isEqualTo(120_002);
  }

  private MetadataSnapshot reloadSnapshot(int formatVersion) {
    MetadataSnapshot.Builder snapshot =
        MetadataSnapshot.newBuilder().setFormatVersion(formatVersion);
    List<ByteSlice> chunks = new ArrayList<>(List.of(ByteSlice.EMPTY));
    ids.writeSnapshot(snapshot, chunks);
    ids = new ReversedIds();
    assertThat(ids.readSnapshot(snapshot.build(), chunks)).containsExactly(ByteSlice.EMPTY);
    return snapshot.build();
  }

  /** Returns the repeated rows. */
  private BitSet planReversal(long... sequences) {
    Columns records = new Columns(new Schema(JobSchemas.RECORD_ID_FIELDS), sequences.length);
    LongStream.of(sequences)
        .forEach(
            sequence -> records.setLong(RecordIdSet.SEQUENCE_FIELD, records.addRows(1), sequence));
    ControlCommand planned =
        ids.planCommand(
            ReversalCommands.createCommand("id", records, 0),
            BatchHeader.newBuilder().setBatch(1).setPlanVersion(planVersion));
    return ReversalCommands.getRepeatedRows(ReversalCommands.parseReversal(planned));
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
