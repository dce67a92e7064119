package io.tallystream.coordinator.metadata.ids;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.ids.CorrectionStreams.CorrectedRun;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.MetadataSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorrectionStreamsTest {
  private static final long BOUNDARY = CorrectionIds.CONSECUTIVE_SEQUENCE_COUNT;

  @Test
  void findsOnlyTheAcceptedOriginals() {
    AcceptedIdState state = new AcceptedIdState();
    insertRun(state, 31, BOUNDARY - 2, 4);
    RecordIdSet correctedIds = new RecordIdSet();
    correctedIds.addIds(new StreamKey(1, 31), BOUNDARY - 1, 5);
    correctedIds.addIds(new StreamKey(1, 32), 0, 5);

    List<CorrectedRun> runs =
        state.findOriginals(CorrectionIds.listPossibleIds(correctedIds).get(1).listRanges());

    assertThat(runs)
        .extracting(CorrectedRun::toOriginalRange)
        .containsExactlyInAnyOrder(
            new RecordIdSet.Range(new StreamKey(1, 31), BOUNDARY - 1, 1),
            new RecordIdSet.Range(new StreamKey(1, 31), BOUNDARY, 2));
  }

  @Test
  void findsOnlyTheLastAcceptedIdOfAChain() {
    AcceptedIdState state = new AcceptedIdState();
    CorrectionIds.CorrectionId first = CorrectionIds.deriveId(31, 0, 5);
    CorrectionIds.CorrectionId second =
        CorrectionIds.deriveId(first.streamId(), first.sequence(), 5);
    insertRun(state, 31, 0, 5);
    insertRun(state, first.streamId(), first.sequence(), 3);

    List<CorrectedRun> runs =
        state.findOriginals(
            List.of(
                new RecordIdSet.Range(new StreamKey(1, second.streamId()), second.sequence(), 5)));

    assertThat(runs)
        .containsExactlyInAnyOrder(
            new CorrectedRun(
                1, first.streamId(), first.sequence(), second.streamId(), second.sequence(), 3),
            new CorrectedRun(1, 31, 3, second.streamId(), second.sequence() + 3, 2));
  }

  @Test
  void matchesEachOfSixteenCorrectionsAndItsOriginalInBothDirections() {
    CorrectionIds.CorrectionId id = new CorrectionIds.CorrectionId(31, 7);
    for (int depth = 1; depth <= 16; depth++) {
      id = CorrectionIds.deriveId(id.streamId(), id.sequence(), 5);
      AcceptedIdState state = new AcceptedIdState();
      insertRun(state, 31, 5, 10);
      StreamKey stream = new StreamKey(1, id.streamId());
      assertThat(state.findOriginals(List.of(new RecordIdSet.Range(stream, id.sequence(), 1))))
          .extracting(CorrectedRun::toOriginalRange)
          .containsExactly(new RecordIdSet.Range(new StreamKey(1, 31), 7, 1));

      insertRun(state, id.streamId(), id.sequence(), 1);
      SequenceIndex index = state.getSequenceIndex();
      index.getCorrectionStreams().addStream(1, id.streamId());
      assertThat(index.getCorrectionStreams().listCorrectedOffsets(index, 1, 31, 5, 10))
          .containsExactly(new IntervalSet.Interval(2, 3));
    }
  }

  @Test
  void matchesACompletionAndItsOriginalInBothDirections() {
    AcceptedIdState state = new AcceptedIdState();
    StreamKey completions = new StreamKey(1, CompletionIds.MIN_STREAM_ID + 1);
    long sequence = CompletionIds.deriveSequence(31, 7);
    insertRun(state, 31, 5, 10);
    assertThat(state.findOriginals(List.of(new RecordIdSet.Range(completions, sequence, 2))))
        .extracting(CorrectedRun::toOriginalRange)
        .containsExactly(new RecordIdSet.Range(new StreamKey(1, 31), 7, 2));

    insertRun(state, completions.streamId(), sequence, 1);
    SequenceIndex index = state.getSequenceIndex();
    index.getCorrectionStreams().addStream(1, completions.streamId());
    index.getCorrectionStreams().indexNewStreams(index);
    assertThat(index.getCorrectionStreams().listCorrectedOffsets(index, 1, 31, 5, 10))
        .containsExactly(new IntervalSet.Interval(2, 3));
  }

  @Test
  void keepsStreamsInASnapshot() {
    AcceptedIdState state = new AcceptedIdState();
    CorrectionIds.CorrectionId id = CorrectionIds.deriveId(31, 7, 5);
    insertRun(state, id.streamId(), id.sequence(), 1);
    state.getSequenceIndex().getCorrectionStreams().addStream(1, id.streamId());
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    List<ByteSlice> chunks = new ArrayList<>();
    state.writeSnapshot(snapshot, chunks);

    AcceptedIdState recovered = new AcceptedIdState();
    recovered.readSnapshot(snapshot.build(), chunks);

    SequenceIndex index = recovered.getSequenceIndex();
    assertThat(index.getCorrectionStreams().listCorrectedOffsets(index, 1, 31, 5, 10))
        .containsExactly(new IntervalSet.Interval(2, 3));
  }

  private static void insertRun(
      AcceptedIdState state, long streamId, long firstSequence, long count) {
    RunList runs = new RunList();
    runs.addRun(1, streamId, firstSequence, count, 0);
    state.getSequenceIndex().importIntervals(runs);
  }
}
