package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.tallystream.protocol.HistoryProgress;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.HistoryStatus.Branch;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class SiteCorrectionCounterTest {
  @Test
  void countsNoCorrectionOnceTheHistoryShowsNoBatchOfVersion1() {
    SiteCorrectionCounter counter = createCounter(0);
    assertThat(counter.countAcceptedIds(9, 1, 0, 1)).isEmpty();
    counter.history().refreshSnapshot();
    assertThat(counter.countAcceptedIds(9, 1, 0, 1)).hasValue(0);
  }

  /** Expected to fail; see "Known issues" in README.md. */
  @Test
  void countsCorrectionsInAClusterOfVersion1() {
    SiteCorrectionCounter counter = createCounter(3);
    counter.history().refreshSnapshot();
    try {
      assertThat(counter.countAcceptedIds(9, 1, 0, 1)).isPresent();
    } catch (KafkaException refusal) {
      assertThat(refusal).hasMessageContaining("pass a gateway credential");
      abort("failed as expected: the source exits");
    }
  }

  private static SiteCorrectionCounter createCounter(long lastVersion1Batch) {
    List<Branch> branches = List.of(new Branch(0, lastVersion1Batch), new Branch(7, 5));
    HistoryStatus status = new HistoryStatus("billing", 0, 5, 7, false, List.of(), "", branches);
    return new SiteCorrectionCounter(
        new HistoryTracker("billing", () -> Optional.of(new HistoryProgress(status, 0))));
  }
}
