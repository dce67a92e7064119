package io.tallystream.coordinator.leader.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.RunCollector.RunRequest;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.RunPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Memory stays full. The backlog has 200 blocks of 10 records, and a step has 4 blocks. */
class BacklogGuardTest {
  private static final int BLOCK_COUNT = 200;
  private static final int PAGE_BLOCK_COUNT = 25;

  private final List<Long> plannedIndexes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void plansOldBlocksThatHoldTheWatermark(int maxBatchRuns) {
    long watermarkMillis =
        planBacklog(maxBatchRuns, index -> index == 120 || index == 190 ? index : 1000 + index);

    assertThat(plannedIndexes).startsWith(120L, 190L);
    assertThat(watermarkMillis).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void limitsBacklogOfWhichFewRecordsAreFetched() {
    planBacklog(1, index -> 1000 + index);

    assertThat(plannedIndexes).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void exceedsTheLimitOnStateByOneStepAtMost() {
    planBacklog(1000, index -> 1000 - index);

    assertThat(plannedIndexes).containsExactly(196L, 197L, 198L, 199L);
  }

  /**
   * Allocates for a minute, with the highest watermark that the backlog allows, and returns the
   * last.
   */
  private long planBacklog(int maxBatchRuns, LongUnaryOperator eventTimeByIndex) {
    TestCluster cluster =
        TestCluster.createSettled(
                3,
                1,
                Map.of(
                    CoordinatorSettings.MAX_BATCH_RECORDS,
                    160,
                    CoordinatorSettings.MAX_BATCH_RUNS,
                    maxBatchRuns))
            .storeBlocks(0, 0, BLOCK_COUNT)
            .storeBlocks(1, 0, BLOCK_COUNT)
            .runAttempt(0, 0, 0)
            .reportProgress(0, progress -> progress.setStateBytes(650 << 20));
    BacklogGuard guard = new BacklogGuard(cluster.state, cluster.metadata);
    long watermarkMillis = 0;
    for (int second = 0; second < 60; second++) {
      answerRunRequests(cluster.advanceTime(1000), eventTimeByIndex);
      BlockSelector.Selection selection =
          new BlockSelector(cluster.state, cluster.metadata).selectBlocks(160, Long.MAX_VALUE);
      List<AllocatedRange> ranges =
          guard.addOldestBlocks(selection, 160, cluster.nowMillis).ranges();
      ranges.forEach(
          range ->
              LongStream.range(range.getBlocks().getStart(), range.getBlocks().getEnd())
                  .forEach(plannedIndexes::add));
      watermarkMillis =
          new AwaitedBlocks(cluster.state, cluster.metadata)
              .findMinEventTimeMillis()
              .orElse(watermarkMillis);
      cluster.appendEntry(
          MetadataEntry.newBuilder()
              .setAllocation(
                  BatchAllocation.newBuilder()
                      .setPreviousPlanHash(cluster.metadata.getLastHeader().getPlanHash())
                      .setTimes(BatchTimes.getDefaultInstance())
                      .setWatermarkMillis(watermarkMillis)
                      .addAllRanges(ranges)));
      cluster.state.runs.removePlanned();
    }
    return watermarkMillis;
  }

  private static void answerRunRequests(TestCluster cluster, LongUnaryOperator eventTimeByIndex) {
    for (RunRequest request : cluster.state.runs.listRequests()) {
      long start = request.blocks().getStart();
      long end = Math.min(request.blocks().getEnd(), start + PAGE_BLOCK_COUNT);
      RunPage.Builder page = RunPage.newBuilder().setBlocks(TestCluster.createBlocks(start, end));
      for (long index = start; index < end; index++) {
        RunList runs = new RunList();
        runs.addRun(1, 1, 10 * index, 10, eventTimeByIndex.applyAsLong(index));
        page.addBlockRuns(runs.encodeRuns()).addBlockBytes(1);
      }
      cluster.reportStorage(0, storage -> storage.clearRunPages().addRunPages(page));
    }
  }
}
