package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.metadata.resends.ExcludedRecords;
import io.tallystream.protocol.proto.Envelope;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ids with more stored copies than a worker reports. */
class RepeatedIdTest {
  private static final int RESEND_COUNT = 300;

  private final FakeCluster cluster = new FakeCluster(3, 1, 6, Map.of());

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "1, false", "3, false"})
  void comparesManyCopiesOfAnIdInOneRound(int idCount, boolean originalsRetained) {
    cluster.workers.forEach(worker -> worker.maxCopyCount = 20);
    cluster.planBatch(idCount);
    if (!originalsRetained) {
      cluster.waitUntil(
          "the deletion of the originals",
          () -> cluster.workers.stream().allMatch(worker -> worker.blocks.isEmpty()));
    }
    for (int index = 0; index < RESEND_COUNT; index++) {
      cluster.writeFrame(index % idCount, 1, cluster.workers);
    }
    // A truncated report lacks this original.
    cluster.writeFrame(idCount, 1, cluster.workers);
    cluster.writeFrame(idCount, 1, cluster.workers);

    ExcludedRecords excluded = cluster.getMetadata().getExcludedRecords();
    cluster.waitUntil(
        "every comparison result",
        () -> excluded.getDuplicateCount() + excluded.getUnverifiedCount() == RESEND_COUNT + 1);

    assertThat(excluded.getUnverifiedCount()).isEqualTo(originalsRetained ? 0 : RESEND_COUNT);
    assertThat(
            cluster
                .getWorker(0)
                .listReceived(Envelope::hasCopyQuery, Envelope::getCopyQuery)
                .size())
        .isLessThan(RESEND_COUNT / 10);
  }
}
