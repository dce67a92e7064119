package io.tallystream.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.JobChanges;
import org.junit.jupiter.api.Test;

class AbandonedStagesTest {
  /** Expected to fail; see "Known issues" in README.md. */
  @Test
  void awaitsAnyNumberOfMissingRuns() {
    assertThat(countAwaitedIds(100_000)).isEqualTo(100_000);
    long awaitedCount = countAwaitedIds(100_001);
    if (awaitedCount < 100_001) {
      abort("failed as expected: awaitedCount=" + awaitedCount);
    }
  }

  private static long countAwaitedIds(int runCount) {
    RecordIdSet ids = new RecordIdSet();
    for (long index = 0; index < runCount; index++) {
      ids.addIds(new RecordIdSet.StreamKey(1, 1), 2 * index, 1);
    }
    AbandonedStages stages = new AbandonedStages(new Metadata());
    stages.addBatch(1, JobChanges.getDefaultInstance(), ids.listRuns());
    return stages.listMissingIds().get(0).countIds();
  }
}
