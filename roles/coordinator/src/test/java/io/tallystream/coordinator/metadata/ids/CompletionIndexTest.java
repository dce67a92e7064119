package io.tallystream.coordinator.metadata.ids;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.ids.CorrectionStreams.CorrectedRun;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RecordIdSet.Range;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.MetadataSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompletionIndexTest {
  private static final StreamKey ORIGINALS = new StreamKey(1, 31);

  private final AcceptedIdState state = new AcceptedIdState();

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3", "1, 2", "3, 0"})
  void matchesACompletionAfterCorrectionsAndRepeats(int correctionCount, int repeatCount) {
    // The completions of the last range wrap around at Long.MAX_VALUE if nothing precedes them.
    long wrappingSequence = Long.MAX_VALUE - CompletionIds.deriveSequence(ORIGINALS.streamId(), 0);
    for (long sequence :
        List.of(7L, CorrectionIds.CONSECUTIVE_SEQUENCE_COUNT - 1, wrappingSequence)) {
      List<Range> completions =
          List.of(
              deriveCompletion(sequence, 1, correctionCount, repeatCount),
              deriveCompletion(sequence + 1, 1, correctionCount, repeatCount));
      insertRange(new Range(ORIGINALS, sequence - 2, 10));
      assertThat(state.findOriginals(completions))
          .extracting(CorrectedRun::toOriginalRange)
          .containsExactlyInAnyOrder(
              new Range(ORIGINALS, sequence, 1), new Range(ORIGINALS, sequence + 1, 1));

      completions.forEach(this::insertRange);
      assertThat(listOffsets(state, sequence - 2, 10)).containsExactly(new Interval(2, 4));
      assertThat(listOffsets(recoverState(), sequence - 2, 10)).containsExactly(new Interval(2, 4));
    }
  }

  /** A search of every stream for each completion would take 2 * 10^9 lookups. */
  @Test
  void matchesManyCompletionsWithDistinctStreams() {
    int count = 20_000;
    List<Range> completions =
        LongStream.range(0, count)
            .mapToObj(index -> deriveCompletion(index, index + 1, 0, 0))
            .toList();
    insertRange(new Range(ORIGINALS, 0, count + 1));
    completions.forEach(this::insertRange);

    assertThat(state.findOriginals(completions)).hasSize(count);
    assertThat(listOffsets(state, 0, count + 1)).containsExactly(new Interval(0, count));
    assertThat(listOffsets(recoverState(), 0, count + 1)).containsExactly(new Interval(0, count));
  }

  private static Range deriveCompletion(
      long sequence, long digest, int correctionCount, int repeatCount) {
    CorrectionId id = new CorrectionId(ORIGINALS.streamId(), sequence);
    for (int index = 0; index < correctionCount; index++) {
      id = CorrectionIds.deriveId(id.streamId(), id.sequence(), 5);
    }
    for (int index = 0; index <= repeatCount; index++) {
      id =
          CompletionIds.deriveId(
              CompletionIds.MIN_STREAM_ID + digest, id.streamId(), id.sequence());
    }
    return new Range(new StreamKey(1, id.streamId()), id.sequence(), 1);
  }

  /** Inserts new ids as a plan of a restored cluster does. */
  private void insertRange(Range range) {
    SequenceIndex index = state.getSequenceIndex();
    CorrectionStreams streams = index.getCorrectionStreams();
    long streamId = range.stream().streamId();
    RunList runs = new RunList();
    runs.addRun(1, streamId, range.firstSequence(), range.count(), 0);
    index.insertRun(
        runs,
        0,
        new SequenceIndex.RunVisitor() {
          @Override
          public void visitAccepted(long firstSequence, long count) {
            assertThat(streams.listCorrectedOffsets(index, 1, streamId, firstSequence, count))
                .isEmpty();
            if (CorrectionIds.isCorrectionStream(streamId)) {
              streams.addStream(1, streamId);
            }
          }

          @Override
          public void visitExcluded(long firstSequence, long count, long maxEventTime) {
            throw new AssertionError("firstSequence=" + firstSequence + " is not new");
          }
        });
    index.packIdsIfDue();
  }

  private AcceptedIdState recoverState() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    List<ByteSlice> chunks = new ArrayList<>();
    state.writeSnapshot(snapshot, chunks);
    AcceptedIdState recovered = new AcceptedIdState();
    recovered.readSnapshot(snapshot.build(), chunks);
    return recovered;
  }

  private static List<Interval> listOffsets(AcceptedIdState ids, long firstSequence, long count) {
    SequenceIndex index = ids.getSequenceIndex();
    return index
        .getCorrectionStreams()
        .listCorrectedOffsets(index, 1, ORIGINALS.streamId(), firstSequence, count);
  }
}
