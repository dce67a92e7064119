package io.tallystream.coordinator.leader.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.RunCollector.RunRequest;
import io.tallystream.coordinator.leader.time.AwaitedBlocks;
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

/** Memory is full by default. The backlog has 200 blocks of 10 records, and a step has 4 blocks. */
class BacklogGuardTest {
  private static final int BLOCK_COUNT = 200;
  private static final int PAGE_BLOCK_COUNT = 25;

  private final List<Long> plannedIndexes = new ArrayList<>();
  private long stateBytes = 650 << 20;
  private boolean jobHasWindows = true;
  private int pagesPerSecond = 1;
  private LongUnaryOperator firstSequenceByIndex = index -> 10 * index;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void plansOldBlocksBeforeMemoryIsFullOnlyIfJobHasWindows(boolean hasWindows) {
    stateBytes = 0;
    pagesPerSecond = BLOCK_COUNT / PAGE_BLOCK_COUNT;
    jobHasWindows = hasWindows;

    planBacklog(1000, index -> index < 180 ? 1000 + index : 1045);

    assertThat(plannedIndexes).hasSize(BLOCK_COUNT).doesNotHaveDuplicates();
    // The third batch of 16 blocks passes the time of the old records.
    int firstIndex = hasWindows ? 48 : 180;
    assertThat(plannedIndexes.subList(firstIndex, Math.min(firstIndex + 32, BLOCK_COUNT)))
        .containsAll(LongStream.range(180, BLOCK_COUNT).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void plansOldBlocksThatHoldTheWatermark(int maxBatchRuns) {
    long watermarkMillis =
        planBacklog(maxBatchRuns, index -> index == 120 || index == 190 ? index : 1000 + index);

    assertThat(plannedIndexes).startsWith(120L, 190L);
    assertThat(watermarkMillis).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void plansOldDuplicatesAfterEarlierInput() {
    stateBytes = 0;
    firstSequenceByIndex = index -> 10 * (index < 180 ? index : index % 10);

    planBacklog(1000, index -> 1000 + (index < 180 ? index : index % 10));

    assertThat(plannedIndexes).hasSize(BLOCK_COUNT).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void prioritizesOldBlockThatIsOnlyPartlyDuplicate() {
    stateBytes = 0;
    firstSequenceByIndex = index -> index < 199 ? 10 * index + 1 : 0;

    planBacklog(1000, index -> 1000 + index % 199);

    assertThat(plannedIndexes).containsSubsequence(199L, 180L);
  }

  @Test
  void limitsBacklogOfWhichFewRecordsAreFetched() {
    planBacklog(1, index -> 1000 + index);

    assertThat(plannedIndexes).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void keepsTheLimitOnStateIfJobHasNoWindows() {
    jobHasWindows = false;

    planBacklog(1000, index -> 1000 - index);

    assertThat(plannedIndexes).isEmpty();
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
            .reportProgress(0, progress -> progress.setStateBytes(stateBytes))
            .report(0, report -> report.setMaxWindowsPerRow(jobHasWindows ? 1 : 0));
    BacklogGuard guard = new BacklogGuard(cluster.state, cluster.metadata);
    long watermarkMillis = 0;
    for (int second = 0; second < 60; second++) {
      cluster.advanceTime(1000);
      for (int page = 0; page < pagesPerSecond; page++) {
        answerRunRequests(cluster, eventTimeByIndex);
      }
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

  private void answerRunRequests(TestCluster cluster, LongUnaryOperator eventTimeByIndex) {
    for (RunRequest request : cluster.state.runs.listRequests()) {
      long start = request.blocks().getStart();
      long end = Math.min(request.blocks().getEnd(), start + PAGE_BLOCK_COUNT);
      RunPage.Builder page = RunPage.newBuilder().setBlocks(TestCluster.createBlocks(start, end));
      for (long index = start; index < end; index++) {
        RunList runs = new RunList();
        runs.addRun(
            1, 1, firstSequenceByIndex.applyAsLong(index), 10, eventTimeByIndex.applyAsLong(index));
        page.addBlockRuns(runs.encodeRuns()).addBlockBytes(1);
      }
      cluster.reportStorage(0, storage -> storage.clearRunPages().addRunPages(page));
    }
  }
}
