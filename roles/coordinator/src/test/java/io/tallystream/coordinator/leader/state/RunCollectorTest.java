package io.tallystream.coordinator.leader.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.RunPage;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunCollectorTest {
  @Test
  void forgetsPendingBlockOnceNoInventoryListsIt() {
    TestCluster cluster = TestCluster.createSettled(3, 1, Map.of());
    RunList runs = new RunList();
    runs.addRun(1, 1, 0, 5, 0);
    cluster.storeBlocks(0, 0, 1).storeBlocks(1, 0, 1);
    cluster.state.runs.addPage(
        RunPage.newBuilder()
            .setBlocks(TestCluster.createBlocks(0, 1))
            .addBlockRuns(runs.encodeRuns())
            .addBlockBytes(1)
            .build());

    cluster.disconnectWorker(1).reportStorage(0, storage -> storage.clearBlocks());
    assertThat(cluster.state.runs.getPendingRecordCount()).isEqualTo(5);
    cluster.reportStorage(1, storage -> storage.clearBlocks());

    assertThat(cluster.state.runs.getPendingRecordCount()).isZero();
    assertThat(cluster.state.runs.listPendingRuns()).isEmpty();
  }

  @Test
  void boundsTheEventTimesOfARunWhoseShortSpanIsNotStored() {
    TestCluster cluster = TestCluster.createSettled(3, 1, Map.of());
    RunList runs = new RunList();
    runs.addRun(1, 1, 0, 5, 100_000);
    runs.setMinEventTime(90_500);
    cluster.storeBlocks(0, 0, 1).storeBlocks(1, 0, 1);
    RunPage page =
        RunPage.newBuilder()
            .setBlocks(TestCluster.createBlocks(0, 1))
            .addBlockRuns(runs.encodeRuns())
            .addBlockBytes(1)
            .build();
    cluster.state.runs.addPage(page);

    assertThat(
            cluster.state.runs.listPending(
                SegmentId.fromProto(page.getBlocks().getSegment()), 0, 1))
        .singleElement()
        .satisfies(block -> assertThat(block.minEventTimeMillis()).isBetween(90_000L, 90_500L));
  }

  @Test
  void asksAHealthyReplicaTooWhileTheWriterIsDegraded() {
    TestCluster cluster = TestCluster.createSettled(3, 1, Map.of()).planBatches(2);
    cluster.storeBlocks(0, 0, 5).storeBlocks(1, 0, 5);
    assertThat(listAskedWorkers(cluster)).containsExactly(cluster.getWorker(0));

    cluster.degradeWorker(0, false);

    assertThat(listAskedWorkers(cluster)).contains(cluster.getWorker(1));
  }

  @Test
  void detectsBacklogWithoutCopyingFetchedBlocks() {
    int blockCount = 940_000;
    TestCluster cluster = TestCluster.createSettled(3, 1, Map.of());
    RunList runs = new RunList();
    runs.addRun(1, 1, 0, 1, 0);
    cluster.storeBlocks(0, 0, blockCount).storeBlocks(1, 0, blockCount);
    cluster.state.runs.addPage(
        RunPage.newBuilder()
            .setBlocks(TestCluster.createBlocks(0, blockCount))
            .addAllBlockRuns(Collections.nCopies(blockCount, runs.encodeRuns()))
            .addAllBlockBytes(Collections.nCopies(blockCount, 1))
            .build());
    assertThat(cluster.state.runs.hasBacklog()).isFalse();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(cluster.state.runs.hasBacklog()).isFalse();

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(blockCount);
  }

  private static List<WorkerView> listAskedWorkers(TestCluster cluster) {
    return cluster.state.runs.listRequests().stream()
        .map(RunCollector.RunRequest::replica)
        .toList();
  }
}
