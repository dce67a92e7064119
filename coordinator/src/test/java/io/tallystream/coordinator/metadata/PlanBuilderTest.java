package io.tallystream.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanBuilderTest {
  private final SequenceIndex index = new SequenceIndex();

  @Test
  void rewindEndsWithTheResendOfAStreamsLastId() {
    assertThat(countRewindRuns(0, 1, 2)).isZero();
    assertThat(countRewindRuns(0)).isOne();
    assertThat(countRewindRuns(0, 2)).isZero();
  }

  @Test
  void rewindContinuesBeyondAGap() {
    assertThat(countRewindRuns(0, 1L << 62)).isZero();
    assertThat(countRewindRuns(0)).isOne();
  }

  private int countRewindRuns(long... sequences) {
    RunList runs = new RunList();
    for (long sequence : sequences) {
      runs.addRun(1, 1, sequence, 1, 1_000);
    }
    PlanBuilder builder =
        new PlanBuilder(index, new CorrectedIds(List.of()), /* version1= */ false);
    builder.planRanges(
        BatchAllocation.newBuilder()
            .addRanges(AllocatedRange.newBuilder().addBlockRuns(runs.encodeRuns()))
            .build());
    return builder.listRewindRuns().getRunCount();
  }
}
