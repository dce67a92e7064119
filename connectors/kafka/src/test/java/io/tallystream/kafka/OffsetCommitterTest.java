package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.client.Frame;
import io.tallystream.kafka.registry.MemorySourceStore;
import io.tallystream.protocol.TimelineProgress;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.site.IdRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OffsetCommitterTest {
  private static final TopicPartition PARTITION = new TopicPartition("usage", 0);

  private final PartitionCursor cursor = new PartitionCursor(new Uuid(12, 5), 0);
  private CompletableFuture<List<IdRange>> missingIds =
      CompletableFuture.completedFuture(List.of());
  private CompletableFuture<?> acknowledgement = CompletableFuture.completedFuture(null);
  private final List<IdRange> queriedIds = new ArrayList<>();
  private final PendingOffsets pending =
      new PendingOffsets(
          frames -> acknowledgement,
          ranges -> {
            queriedIds.addAll(ranges);
            return missingIds;
          },
          new SourceMetrics().acknowledgedMessages);

  @Test
  void rewindsOnlyOnAHistoryRequestedAfterTheAssignmentAndNotBelowTheOperatorsOffset(
      @TempDir Path directory) throws InterruptedException {
    TimelineTracker tracker =
        new TimelineTracker(
            "cluster", () -> Optional.of(new TimelineProgress(createHistory(1), 0)));
    tracker.refreshSnapshot();
    cursor.resetTo(100, null);
    cursor.advanceTo(new OffsetAndMetadata(110));
    PartitionState state =
        new PartitionState(
            new OffsetAuditor.Start(cursor, HistoryCheckpoints.parseText(" 5:1:105"), false, ""));
    List<Long> rewindOffsets = new ArrayList<>();
    OffsetCommitter committer =
        new OffsetCommitter(
            new MockConsumer<>("none"),
            Map.of(PARTITION, state),
            pending,
            new OffsetAuditor(
                new KafkaOptions(
                    "", List.of(), "", 1, MissingIds.OFFSET, false, directory, Map.of()),
                StoredPosition.Owner.UNKNOWN,
                new PositionFile(directory.resolve("positions")),
                new PositionLog(new MemorySourceStore(), "group"),
                partition -> 0,
                new SourceMetrics()),
            tracker,
            partition -> rewindOffsets.add(state.getCursor().getOffset()));

    committer.handleAssignment(Duration.ZERO);
    committer.commitIfDue();
    assertThat(rewindOffsets).isEmpty();

    tracker.refreshSnapshot();
    committer.commitIfDue();
    assertThat(rewindOffsets).containsExactly(100L);
  }

  @Test
  void commitsWithABatchThatFollowsTheAcknowledgement() throws InterruptedException {
    acknowledgeWithoutHistory();
    assertThat(takeCommittable(7, Long.MAX_VALUE)).as("the last batch of a backup").isEmpty();
    assertThat(takeCommittable(8, Long.MAX_VALUE)).containsOnlyKeys(PARTITION);
  }

  @Test
  void commitsInAnIdleClusterOnceAllInputIsPlanned() throws InterruptedException {
    acknowledgeWithoutHistory();
    assertThat(takeCommittable(7, Long.MAX_VALUE)).isEmpty();
    assertThat(takeCommittable(7, 500)).containsOnlyKeys(PARTITION);
  }

  @Test
  void commitsOnlyOnceThePublicationIsConfirmed() throws InterruptedException {
    missingIds = new CompletableFuture<>();
    acknowledgeWithoutHistory();

    assertThat(takeCommittable(8, 500)).isEmpty();
    missingIds.complete(List.of());
    assertThat(takeCommittable(8, 500)).containsOnlyKeys(PARTITION);
  }

  @Test
  void commitsNoPositionAfterALostRecord() throws InterruptedException {
    missingIds = CompletableFuture.completedFuture(List.of(new IdRange(1, 1, 0, 1)));
    acknowledgeWithoutHistory();

    assertThat(takeCommittable(8, 500)).isEmpty();
    assertThat(pending.hasLostRecords()).isTrue();
  }

  @Test
  void confirmsEveryIdBeyondTheRangeLimit() throws InterruptedException {
    sendSparseIds(1, 1 << 17);
    sendSparseIds(2, 1);
    pending.collectAcknowledged();
    assertThat(pending.isFull()).isTrue();

    takeCommittable(7, 500);

    assertThat(queriedIds.size()).isEqualTo((1 << 17) + 1);
    assertThat(pending.isFull()).isFalse();
  }

  @Test
  void confirmsIdsBehindAnUnacknowledgedSendAndCommitsNoPosition() throws InterruptedException {
    acknowledgement = new CompletableFuture<>();
    sendSparseIds(1, 1);
    acknowledgement = CompletableFuture.completedFuture(null);
    sendSparseIds(2, 1);
    missingIds = new CompletableFuture<>();

    assertThat(takeCommittable(7, 500)).isEmpty();
    assertThat(takeCommittable(8, 500)).isEmpty();

    assertThat(queriedIds).containsExactly(new IdRange(2, 1, 0, 1));
    missingIds.complete(List.copyOf(queriedIds));
    assertThat(takeCommittable(9, 500)).isEmpty();
    assertThat(pending.hasLostRecords()).isTrue();
  }

  private void sendSparseIds(long siteId, int rangeCount) throws InterruptedException {
    pending.sendFrames(
        IntStream.range(0, rangeCount)
            .mapToObj(index -> Frame.createEmptyRange(siteId, 1, 2L * index, 1))
            .toList(),
        Map.of(PARTITION, cursor),
        rangeCount,
        0);
  }

  private void acknowledgeWithoutHistory() throws InterruptedException {
    pending.sendFrames(
        List.of(Frame.createEmptyRange(1, 1, 0, 1)), Map.of(PARTITION, cursor), 1, 0);
    assertThat(takeCommittable(7, Long.MAX_VALUE)).isEmpty();
  }

  private Map<TopicPartition, PartitionCursor> takeCommittable(
      long batch, long planningDelayMillis) {
    long requestNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
    return pending.takeCommittable(
        new TimelineTracker.Snapshot(createHistory(batch), requestNanos, planningDelayMillis));
  }

  private static TimelineStatus createHistory(long batch) {
    return new TimelineStatus(
        "cluster", 0, batch, 1, false, List.of(), "", List.of(new TimelineStatus.Branch(1, batch)));
  }
}
