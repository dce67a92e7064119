package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import java.util.List;

/** When every copy of something is gone, the cluster stops publishing and says what is missing. */
class DamageBeyondFaultModelTest extends ScenarioTestBase {
  @SeededTest
  void namesPartitionWhoseCheckpointIsLost(long seed) {
    shape.useExternalSink();
    startCluster(seed);
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > 0);
    wipeNodes(cluster.listNodes(Role.WORKER));
    assertThat(waitForAlarm("cannot be rebuilt"))
        .containsPattern("Partition \\d+ .* checkpoint of batch \\d+ is missing");
    assertNothingIsPublished();
  }

  @SeededTest
  void namesBlocksThatAreLost(long seed) {
    shape.useExternalSink().putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000);
    startCluster(seed);
    wipeNodes(cluster.listNodes(Role.WORKER));
    assertThat(waitForAlarm("cannot be recomputed"))
        .containsPattern("Batch \\d+ .* blocks between \\d+ and \\d+ of segment \\w+ are missing");
    assertNothingIsPublished();
  }

  @SeededTest
  void namesPartitionThatNeitherWorkersNorLedgerHave(long seed) {
    startCluster(seed);
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > 0);
    wipeNodes(
        cluster.listNodes().stream()
            .filter(node -> node.getSpec().role() != Role.COORDINATOR)
            .toList());
    assertThat(waitForAlarm("cannot be rebuilt"))
        .containsPattern("Partition \\d+ .* checkpoint of batch \\d+ is missing");
    assertNothingIsPublished();
  }

  /** The ledger has every partition's state, but not the input of the unpublished batches. */
  @SeededTest
  void namesBlocksOfUnpublishedBatchesThatAreLost(long seed) {
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    run.waitUntil(
        "an unpublished batch",
        () -> run.getHistory().getPlannedBatch() > run.getPublishedBatch() + 2);
    wipeNodes(cluster.listNodes(Role.WORKER));
    outage.endFault();
    assertThat(waitForAlarm("cannot be recomputed"))
        .containsPattern("Batch \\d+ .* blocks between \\d+ and \\d+ of segment \\w+ are missing");
    assertNothingIsPublished();
  }

  /** A worker's state cannot supply the rejects and final rows of past batches. */
  @SeededTest
  void namesShardWhoseAuditTrailIsLost(long seed) {
    startCluster(seed);
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > 0);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    ActiveFault outage = faults.killNodes(coordinators);
    for (SimulatedNode coordinator : coordinators) {
      recordDamage(coordinator);
      coordinator.getHost().getDisk().deleteFiles(name -> name.contains("audit-0"));
    }
    wipeNodes(cluster.listNodes(Role.LEDGER));
    outage.endFault();
    assertThat(waitForAlarm("audit trail")).containsPattern("ledger-0 .* batches \\d+ to \\d+");
    assertNothingIsPublished();
  }

  private void assertNothingIsPublished() {
    long publishedBatch = run.getPublishedBatch();
    simulator.runFor(20_000);
    assertThat(run.getPublishedBatch()).isEqualTo(publishedBatch);
    assertThat(cluster.isFullyReplicated()).isFalse();
  }
}
