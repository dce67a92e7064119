package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.HistoryProgress;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.HistoryStatus.Branch;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SiteCorrectionCounterTest {
  @Test
  void countsNoCorrectionOnceTheHistoryShowsNoBatchOfVersion1() {
    SiteCorrectionCounter counter = createCounter(0);
    assertThat(counter.countAcceptedIds(9, 1, 0, 1)).isEmpty();
    counter.history().refreshSnapshot();
    assertThat(counter.countAcceptedIds(9, 1, 0, 1)).hasValue(0);
  }

  @Test
  void countsCorrectionsInAClusterOfVersion1() {
    SiteCorrectionCounter counter = createCounter(3);
    counter.history().refreshSnapshot();
    long streamId = CorrectionIds.deriveId(0, 0, /* planVersion= */ 0).streamId();
    assertThat(counter.countAcceptedIds(1L << 60, streamId, 0, 5)).hasValue(5);
    assertThatThrownBy(() -> counter.countAcceptedIds(9, streamId, 0, 1))
        .hasMessageContaining("pass a gateway credential");
  }

  private static SiteCorrectionCounter createCounter(long lastVersion1Batch) {
    List<Branch> branches = List.of(new Branch(0, lastVersion1Batch), new Branch(7, 5));
    HistoryStatus status = new HistoryStatus("billing", 0, 5, 7, false, List.of(), "", branches);
    return new SiteCorrectionCounter(
        new HistoryTracker("billing", () -> Optional.of(new HistoryProgress(status, 0))),
        (siteId, streamId, firstSequence, count) -> OptionalLong.of(count));
  }
}
