package io.tallystream.ledger.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.sources.kafka.OverflowStreams;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DerivedStreamsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void listsGapsOfTaggedStreamUnlessItDerivesFromStreamOfItsSite(int maxRecentCount) {
    AuditState state = new AuditState(1, maxRecentCount);
    long correctionStreamId = CorrectionIds.deriveId(5, 0, 2).streamId();
    acceptRecords(state, 1, 5, 0, 1);
    acceptRecords(state, 2, correctionStreamId, 0, 10);
    for (long streamId :
        List.of(
            correctionStreamId,
            CorrectionIds.deriveId(correctionStreamId, 0, 2).streamId(),
            CorrectionIds.deriveId(5, 0, 0).streamId(),
            CorrectionIds.derivePartialId(5, 0, 3).streamId())) {
      acceptRecords(state, 1, streamId, 0, 10);
    }

    Columns gaps = listGaps(state);

    assertThat(gaps.getRowCount()).isOne();
    assertThat(IntStream.range(0, 4).mapToObj(field -> gaps.getLong(field, 0)))
        .containsExactly(2L, correctionStreamId, 1L, 9L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void omitsGapsOfCompletions(int maxRecentCount) {
    AuditState state = new AuditState(1, maxRecentCount);
    acceptRecords(state, 1, CompletionIds.MIN_STREAM_ID + 1, 0, 10);
    acceptRecords(state, 1, 5, 0, 1);

    assertThat(listGaps(state).getRowCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void omitsGapsOfOverflowStreamOnlyUnderHashedSite(int maxRecentCount) {
    AuditState state = new AuditState(1, maxRecentCount);
    long streamId = OverflowStreams.deriveStreamId(0, 0);
    acceptRecords(state, 1L << 50, streamId, 0, 5001);
    acceptRecords(state, 1, streamId, 0, 10);

    Columns gaps = listGaps(state);

    assertThat(gaps.getRowCount()).isOne();
    assertThat(gaps.getLong(0, 0)).isOne();
  }

  private static Columns listGaps(AuditState state) {
    Columns gaps = new Columns(AuditSchemas.RUNS, 0);
    int position = 0;
    do {
      position = state.listGaps(position, 100, gaps);
    } while (position != 0);
    return gaps;
  }

  private static void acceptRecords(
      AuditState state, long siteId, long streamId, long... sequences) {
    RunList runs = new RunList();
    for (long sequence : sequences) {
      runs.addRun(siteId, streamId, sequence, 1, 0);
    }
    state.applySummary(
        BatchSummary.newBuilder().setCompactedRuns(state.compactRuns(runs, false)).build(),
        new Columns(AuditSchemas.RUNS, 0));
  }
}
