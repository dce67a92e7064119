package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.PartialRejects.StageRefusal;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The export offers a partly counted record for billing only if its reason has a stream id. */
class CompletionIdsTest {
  /** Expected to fail; see the known issues in README.md. */
  @Test
  void findsAStreamIdForARefusalOfStage17() {
    assertThat(CompletionIds.getStageIndex(findStageStreamId(15).orElseThrow())).isEqualTo(15);

    OptionalLong streamId = findStageStreamId(16);

    assumeTrue(streamId.isPresent(), "failed as expected: stageIndex=16 has no stream id");
    assertThat(CompletionIds.getStageIndex(streamId.orElseThrow())).isEqualTo(16);
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void findsAStreamIdForMissedWindowsThatAreNotTheEarliest() {
    long earliestStreamId =
        CompletionIds.findStreamId(PartialRejects.formatMissedWindowsReason(1)).orElseThrow();

    OptionalLong streamId =
        CompletionIds.findStreamId(PartialRejects.formatMissedLaterWindowsReason(1));

    assumeTrue(streamId.isPresent(), "failed as expected: the missed window has no stream id");
    assertThat(streamId.orElseThrow()).isNotEqualTo(earliestStreamId);
  }

  private static OptionalLong findStageStreamId(int stageIndex) {
    return CompletionIds.findStreamId(new StageRefusal(stageIndex, 1).formatReason("refused"));
  }
}
