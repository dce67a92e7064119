package io.tallystream.ledger.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.PartitionRows;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditStateTest {
  private final Columns decoded = new Columns(AuditSchemas.RUNS, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 100})
  void closesNoRejectWhoseCorrectionIdIsShared(int maxRecentCount) {
    long[] streamIds = {17_081, 5, 826_130};
    AuditState state = new AuditState(1, maxRecentCount);
    Schema schema =
        Schema.of(
            Field.ofInteger("site_id"),
            Field.ofInteger("stream_id"),
            Field.ofInteger("sequence"),
            Field.ofString("reason"));
    Columns rejects = new Columns(schema, 0);
    for (long streamId : streamIds) {
      int row = rejects.addRows(1);
      rejects.setLong(0, row, 1);
      rejects.setLong(1, row, streamId);
      rejects.setString(3, row, "late");
      acceptRecord(state, 1, streamId, 0);
    }
    acceptRecord(state, 2, 5, 0);
    acceptRecord(state, 1, CorrectionIds.deriveId(rejects, 0, 0).streamId(), 0);
    acceptRecord(state, 1, CorrectionIds.deriveId(rejects, 1, 0).streamId(), 0);
    acceptRecord(state, 1, 5, 1);

    RejectRows rows =
        new RejectRows(
            PartitionRows.newBuilder().setRows(RowCodec.encodeRows(rejects)).build(),
            schema,
            state);
    assertThat(rows.deriveCorrectionId(2)).isEqualTo(rows.deriveCorrectionId(0));
    assertThat(IntStream.range(0, 3).mapToObj(row -> rows.getResolution(row).label))
        .containsExactly("open", "corrected", "open");
  }

  @Test
  void closesReplannedRejectByItsCorrectionIdOfVersionOne() {
    AuditState state = new AuditState(1, 100);
    Schema schema =
        Schema.of(
            Field.ofInteger("site_id"),
            Field.ofInteger("stream_id"),
            Field.ofInteger("sequence"),
            Field.ofString("reason"));
    acceptRecord(state, 0, CorrectionIds.deriveId(17_081, 0, 0).streamId(), 0);

    // The second stream shares that correction id, and arrives after the first lookup.
    List<String> resolutions = new ArrayList<>();
    for (long streamId : new long[] {17_081, 826_130}) {
      acceptRecord(state, 0, streamId, 0);
      Columns rejects = new Columns(schema, 1);
      rejects.setLong(1, rejects.addRows(1), streamId);
      rejects.setString(3, 0, "late");
      PartitionRows entry =
          PartitionRows.newBuilder()
              .setBatch(state.getBatch())
              .setPlanVersion(3)
              .setRows(RowCodec.encodeRows(rejects))
              .build();
      resolutions.add(new RejectRows(entry, schema, state).getResolution(0).label);
    }

    assertThat(resolutions).containsExactly("corrected", "open");
  }

  @Test
  void closesPartlyCountedRejectByItsOwnCorrectionIdOrThatOfVersionTwo() {
    Schema schema =
        new Schema(JobSchemas.RECORD_ID_FIELDS).appendFields(List.of(Field.ofString("reason")));
    Columns rejects = new Columns(schema, 1);
    rejects.setString(3, rejects.addRows(1), PartialRejects.formatMissedWindowsReason(2));
    PartitionRows entry =
        PartitionRows.newBuilder().setPlanVersion(3).setRows(RowCodec.encodeRows(rejects)).build();
    CorrectionIds.CorrectionId partialId = CorrectionIds.derivePartialId(0, 0, 2);

    for (CorrectionIds.CorrectionId id : List.of(partialId, CorrectionIds.deriveId(0, 0, 2))) {
      AuditState state = new AuditState(1, 100);
      acceptRecord(state, 0, id.streamId(), id.sequence());
      RejectRows rows = new RejectRows(entry, schema, state);

      assertThat(rows.deriveCorrectionId(0)).isEqualTo(partialId);
      assertThat(rows.getResolution(0).label).isEqualTo("corrected");
    }
  }

  @Test
  void derivesACompletionForAPartlyCountedRejectAndForARejectedCompletion() {
    Schema schema =
        new Schema(JobSchemas.RECORD_ID_FIELDS).appendFields(List.of(Field.ofString("reason")));
    String reason = PartialRejects.formatMissedWindowsReason(2);
    long streamId = CompletionIds.findStreamId(reason).orElseThrow();
    CorrectionIds.CorrectionId id = CompletionIds.deriveId(streamId, 0, 0);
    Columns rejects = new Columns(schema, 3);
    rejects.addRows(3);
    rejects.setString(3, 0, reason);
    rejects.setLong(1, 1, streamId);
    rejects.setLong(2, 1, id.sequence());
    rejects.setString(3, 1, "key_finalized");
    rejects.setLong(2, 2, 1);
    rejects.setString(3, 2, PartialRejects.formatMissedLaterWindowsReason(2));
    AuditState state = new AuditState(1, 100);
    acceptRecord(state, 0, streamId, id.sequence());
    RejectRows rows =
        new RejectRows(
            PartitionRows.newBuilder()
                .setPlanVersion(5)
                .setRows(RowCodec.encodeRows(rejects))
                .build(),
            schema,
            state);

    assertThat(rows.deriveCorrectionId(0)).isEqualTo(id);
    assertThat(rows.getResolution(0).label).isEqualTo("corrected");
    assertThat(rows.deriveCorrectionId(1).streamId()).isEqualTo(streamId);
    assertThat(rows.getResolution(1).label).isEqualTo("open");
    assertThat(rows.isCompletable(2)).isFalse();
  }

  private void acceptRecord(AuditState state, long siteId, long streamId, long sequence) {
    RunList runs = new RunList();
    runs.addRun(siteId, streamId, sequence, 1, 0);
    state.applySummary(
        BatchSummary.newBuilder().setCompactedRuns(state.compactRuns(runs, false)).build(),
        decoded);
  }

  @Property(tries = 400, seed = "1")
  void compactedRunsDecodeFromACheckpoint(
      @ForAll long seed, @ForAll boolean packing, @ForAll boolean packsPromptly)
      throws IOException {
    Random random = new Random(seed);
    long[] bases = {0, 1L << 40, Long.MAX_VALUE - 199};
    Set<List<Long>> acceptedIds = new HashSet<>();
    AuditState writer = packing ? new AuditState(1, 8) : new AuditState(1);
    AuditState reader = new AuditState(1);
    for (int batch = 1; batch <= 10; batch++) {
      RunList runs = new RunList();
      List<List<Long>> expected = new ArrayList<>();
      for (int count = random.nextInt(60); count > 0; count--) {
        int stream = random.nextInt(bases.length);
        List<Long> run =
            List.of(
                (long) random.nextInt(3),
                bases[stream],
                bases[stream] + 10L * random.nextInt(20),
                10L);
        if (acceptedIds.add(run.subList(0, 3))) {
          runs.addRun(run.get(0), run.get(1), run.get(2), run.get(3), 0);
          expected.add(run);
        }
      }
      BatchSummary summary =
          BatchSummary.newBuilder()
              .setCompactedRuns(writer.compactRuns(runs, packsPromptly))
              .build();
      writer.applySummary(summary, decoded);
      reader.applySummary(summary, decoded);
      assertThat(listRows(decoded)).containsExactlyInAnyOrderElementsOf(expected);
      reader = restoreCheckpoint(reader);
    }
    for (long base : bases) {
      for (long offset = 0; offset < 200; offset++) {
        assertThat(reader.containsRecord(1, base, base + offset))
            .isEqualTo(acceptedIds.contains(List.of(1L, base, base + offset / 10 * 10)));
      }
    }
  }

  @Test
  void continuingRunTakesOneByteAndALateRunFillsItsGap() {
    AuditState state = new AuditState(1);
    applyRun(state, 100, 20);
    assertThat(applyRun(state, 120, 20)).isEqualTo(1);
    applyRun(state, 150, 5);
    assertThat(listRows(listGaps(state))).containsExactly(List.of(1L, 2L, 140L, 10L));
    applyRun(state, 140, 10);
    assertThat(listGaps(state).getRowCount()).isZero();
  }

  @Test
  void listsEachGapOnceWhetherItsStreamIsPackedOrRecent() throws IOException {
    AuditState packed = new AuditState(1, 2);
    AuditState unpacked = new AuditState(1);
    for (int batch = 0; batch < 3; batch++) {
      RunList runs = new RunList();
      // The last batch fills gaps of one stream. The other stream spans several segments.
      for (long index = 0; index < 30_000; index++) {
        if (batch < 2) {
          runs.addRun(1, 2, 6 * index + 3L * batch, 1, 0);
        }
        if (index < 10) {
          runs.addRun(1, 3, 4 * index + new int[] {0, 2, 1}[batch], 1, 0);
        }
      }
      for (AuditState state : List.of(packed, unpacked)) {
        state.applySummary(
            BatchSummary.newBuilder().setCompactedRuns(state.compactRuns(runs, false)).build(),
            decoded);
      }
    }
    AuditState restored = restoreCheckpoint(packed);
    List<List<Long>> rows = new ArrayList<>();
    int position = 0;
    do {
      Columns page = new Columns(AuditSchemas.RUNS, 0);
      position = restored.listGaps(position, 100, page);
      rows.addAll(listRows(page));
    } while (position != 0);
    assertThat(rows).hasSize(59_999 + 9).isEqualTo(listRows(listGaps(unpacked)));
    assertThat(restored.getPackedStreams().getSegmentCount()).isGreaterThan(1);

    assertThat(restored.isCheckpointDue())
        .as("right after a checkpoint with packed streams")
        .isFalse();
    assertThat(restoreCheckpoint(unpacked).isCheckpointDue()).isTrue();
  }

  @Test
  void packsInTheBatchAfterTheIntervalsReachTheLimit() {
    AuditState state = new AuditState(1, 100);
    for (int batch = 0; batch < 3; batch++) {
      assertThat(state.getPackedStreams().getSegmentCount()).isZero();
      RunList runs = new RunList();
      for (long index = 0; index < 60; index++) {
        runs.addRun(1, 2, 1_000L * batch + 2 * index, 1, 0);
      }
      state.applySummary(
          BatchSummary.newBuilder().setCompactedRuns(state.compactRuns(runs, true)).build(),
          decoded);
    }

    assertThat(state.getPackedStreams().getSegmentCount()).isOne();
  }

  @Test
  void encodesSiteCountersWithoutExpandingThePackedIntervals() {
    int intervalCount = 1_000_000;
    AuditState state = new AuditState(1, 2);
    RunList runs = new RunList();
    for (long index = 0; index < intervalCount; index++) {
      runs.addRun(1, 2, 2 * index, 1, 0);
    }
    RunList lateRun = new RunList();
    lateRun.addRun(1, 2, 1, 1, 0);
    for (RunList batchRuns : List.of(runs, lateRun)) {
      state.applySummary(
          BatchSummary.newBuilder().setCompactedRuns(state.compactRuns(batchRuns, true)).build(),
          decoded);
    }

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    EncodedRows encoded = state.encodeSiteCounters();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan((long) Long.BYTES * intervalCount);
    Columns counters = EncodedRowsCodec.decodeRows(encoded, AuditSchemas.SITE_COUNTERS);
    assertThat(counters.getLong(counters.getSchema().getFieldIndex("next_sequence"), 0))
        .isEqualTo(2L * intervalCount - 1);
  }

  @Test
  void keepsOnlyTheLastReversalBatchInACheckpoint() throws IOException {
    AuditState state = new AuditState(1);
    RunList reversed = new RunList();
    LongStream.range(0, 10_000).forEach(index -> reversed.addRun(1, 2, 2 * index, 1, 0));
    state.applySummary(
        BatchSummary.newBuilder().setReversedRuns(reversed.encodeRuns()).build(), decoded);
    state.applySummary(BatchSummary.getDefaultInstance(), decoded);

    assertThat(state.encodeCheckpoint().length()).isLessThan(100);
    AuditState restored = restoreCheckpoint(state);
    assertThat(restored.getLastReversalBatch()).isEqualTo(1);
    assertThat(restored.encodeCheckpoint().toByteArray())
        .isEqualTo(state.encodeCheckpoint().toByteArray());
  }

  @Test
  void pagesThePackedGapsOfARecentStream() {
    AuditState state = new AuditState(1, 2);
    RunList runs = new RunList();
    for (long index = 0; index < 100_000; index++) {
      runs.addRun(1, 2, 2 * index, 1, 0);
    }
    RunList lateRun = new RunList();
    lateRun.addRun(1, 2, 1, 1, 0);
    for (RunList batchRuns : List.of(runs, lateRun)) {
      state.applySummary(
          BatchSummary.newBuilder().setCompactedRuns(state.compactRuns(batchRuns, true)).build(),
          decoded);
    }

    int gapCount = 0;
    int position = 0;
    do {
      Columns page = new Columns(AuditSchemas.RUNS, 0);
      position = state.listGaps(position, 100, page);
      assertThat(page.getRowCount()).isLessThan(40_000);
      gapCount += page.getRowCount();
    } while (position != 0);
    assertThat(gapCount).isEqualTo(99_998);
  }

  @Property(tries = 3000, seed = "2")
  void decodersRefuseMutatedInputCleanly(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    AuditState state = new AuditState(1, 2);
    RunList runs = new RunList();
    for (int index = 0; index < 6; index++) {
      runs.addRun(index % 3, random.nextInt(2), 1000L * index, 1 + random.nextInt(100), 0);
    }
    ByteString compacted = state.compactRuns(runs, false);
    state.applySummary(BatchSummary.newBuilder().setCompactedRuns(compacted).build(), decoded);
    if (random.nextBoolean()) {
      applyRun(state, 0, 1);
    }
    ByteSlice checkpoint =
        ByteSlice.wrap(mutateBytes(state.encodeCheckpoint().toByteArray(), random));
    ByteSlice rows =
        ByteSlice.wrap(mutateBytes(PackedRows.encodeRows(decoded).bytes().toByteArray(), random));
    BatchSummary summary =
        BatchSummary.newBuilder()
            .setCompactedRuns(ByteString.copyFrom(mutateBytes(compacted.toByteArray(), random)))
            .build();
    List<ByteSlice> segments = new ArrayList<>();
    state
        .getPackedStreams()
        .writeSegments(
            segment -> segments.add(ByteSlice.wrap(mutateBytes(segment.toByteArray(), random))));
    List<Runnable> decoders =
        List.of(
            () ->
                AuditState.decodeCheckpoint(1, checkpoint, 1)
                    .listGaps(0, 100, new Columns(AuditSchemas.RUNS, 0)),
            () -> {
              AuditState restored = new AuditState(1);
              segments.forEach(restored.getPackedStreams()::readSegment);
              restored.listGaps(0, 100, new Columns(AuditSchemas.RUNS, 0));
            },
            () -> new AuditState(1).applySummary(summary, decoded),
            () -> new PackedRows(random.nextInt() >> random.nextInt(32), rows).decodeInto(decoded));
    for (Runnable decoder : decoders) {
      Throwable thrown = catchThrowable(decoder::run);
      if (thrown != null) {
        assertThat(thrown).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  private static AuditState restoreCheckpoint(AuditState state) throws IOException {
    AuditState restored =
        AuditState.decodeCheckpoint(state.getBatch(), state.encodeCheckpoint(), state.getBatch());
    state.getPackedStreams().writeSegments(restored.getPackedStreams()::readSegment);
    return restored;
  }

  /** Returns the size of the compacted run. */
  private int applyRun(AuditState state, long firstSequence, long count) {
    RunList runs = new RunList();
    runs.addRun(1, 2, firstSequence, count, 0);
    ByteString compacted = state.compactRuns(runs, false);
    state.applySummary(BatchSummary.newBuilder().setCompactedRuns(compacted).build(), decoded);
    return compacted.size();
  }

  private static byte[] mutateBytes(byte[] bytes, Random random) {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    return random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }

  private static List<List<Long>> listRows(Columns table) {
    List<List<Long>> rows = new ArrayList<>();
    for (int row = 0; row < table.getRowCount(); row++) {
      rows.add(
          List.of(
              table.getLong(0, row),
              table.getLong(1, row),
              table.getLong(2, row),
              table.getLong(3, row)));
    }
    return rows;
  }

  private static Columns listGaps(AuditState state) {
    Columns gaps = new Columns(AuditSchemas.RUNS, 0);
    assertThat(state.listGaps(0, Integer.MAX_VALUE, gaps)).isZero();
    return gaps;
  }
}
