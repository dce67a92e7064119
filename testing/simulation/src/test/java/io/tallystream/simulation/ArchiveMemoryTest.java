package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.archive.ArchiveVerifier;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.util.Objects;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The metadata entries that the coordinators keep for the archive. */
class ArchiveMemoryTest extends ScenarioTestBase {
  private static final int HEAP_BYTES = 64 << 20;

  @SeededTest
  void boundsRegistryUpdatesDuringAPauseByTheHeap(long seed) {
    startWithArchive(seed);
    faults.listHosts(Role.COORDINATOR).forEach(host -> host.setMaxHeapBytes(HEAP_BYTES));
    ArchivePhase phase = new ArchivePhase(run);
    phase.setPaused(true);

    for (int index = 0; index < 40; index++) {
      submitRegistryUpdate(index);
      run.waitForBatches(2);
      assertThat(measureArchiveStateBytes()).isLessThan(HEAP_BYTES / 16);
    }
    assertThat(getCoordinator().getMetadata().getSourceRegistry().getChangeCount())
        .isGreaterThan(20);
    phase.setPaused(false);
    run.finishRun();
  }

  @Test
  void archivesTheEntriesOfAnIdleCluster() throws IOException {
    shape.setBatchIntervalMillis(1_000);
    model = new WindowedUsageModel(shape.getPartitionCount());
    simulator = new Simulator(1);
    // From feature level 5, the entries of idle time replace each other.
    run = new SimulationRun(simulator, shape, traffic, model, OptionalLong.empty());
    cluster = run.getCluster();
    faults = run.getFaults();
    cluster.getArchive().configureArchive();
    run.waitForBatches(10);
    run.finishRun();
    // This heap allows 64 entries, which is about two idle minutes.
    faults.listHosts(Role.COORDINATOR).forEach(host -> host.setMaxHeapBytes(4 << 20));

    for (int minute = 0; minute < 6; minute++) {
      simulator.runFor(60_000);
      assertThat(measureArchiveStateBytes()).isLessThan(3 << 10);
    }
    assertThat(ArchiveVerifier.verifyArchive(cluster.getArchive().getStore(), 0).batchRanges())
        .hasSize(1);
  }

  @Test
  void keepsOnlyTheLatestEntryOfIdleTime() throws IOException {
    shape.setBatchIntervalMillis(1_000);
    model = new WindowedUsageModel(shape.getPartitionCount());
    startWithArchive(1);
    run.finishRun();
    simulator.runFor(120_000);
    int initialBytes = measureArchiveStateBytes();

    simulator.runFor(60_000);

    // Only variable-length integers grow.
    assertThat(measureArchiveStateBytes()).isLessThanOrEqualTo(initialBytes + 8);
    long batch = run.getPublishedBatch();
    submitRegistryUpdate(0);
    simulator.runFor(30_000);
    assertThat(run.getPublishedBatch()).isGreaterThan(batch);
    assertThat(ArchiveVerifier.verifyArchive(cluster.getArchive().getStore(), 0).batchRanges())
        .hasSize(1);
  }

  private void startWithArchive(long seed) {
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.waitForBatches(10);
  }

  private void submitRegistryUpdate(int index) {
    getLeader()
        .runOnCoordinator(
            coordinator -> {
              SourceUpdate.Change change =
                  SourceCommands.createChange(
                      "example/filter",
                      coordinator.getMetadata().getSourceRegistry().getValue("example/filter"),
                      ByteString.copyFrom(new byte[100_000 + index]));
              coordinator
                  .getJobs()
                  .submitCommand(
                      SourceCommands.createCommand(
                          "request-" + index, SourceUpdate.newBuilder().addChanges(change).build()),
                      batch -> {});
            });
  }

  private Coordinator getCoordinator() {
    return Objects.requireNonNull(getLeader().findCoordinator());
  }

  private int measureArchiveStateBytes() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    getCoordinator().getMetadata().getArchive().writeSnapshot(snapshot);
    return snapshot.getArchive().getSerializedSize();
  }
}
