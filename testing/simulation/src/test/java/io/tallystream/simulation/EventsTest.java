package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.events.EventConsumers;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.cluster.HttpExchange;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.invariant.EventsAreReadOnce;
import io.tallystream.simulation.model.CountEventsModel;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.simulation.workload.TrafficProfile;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A slow consumer follows the events of a random cluster that retains no other audit trail. */
class EventsTest extends ScenarioTestBase {
  private static final String KEY = EventConsumers.KEY_PREFIX + "test";

  private int updateCount;

  @SeededTest
  void readsEachEventOnceUnderRandomFaults(long seed) {
    Simulator random = new Simulator(seed);
    ClusterShape randomShape = ClusterShape.drawShape(random);
    startRun(random, randomShape, TrafficProfile.drawProfile(random, randomShape));
    EventsAreReadOnce consumer = new EventsAreReadOnce(cluster, run.getHistory(), logCursor(0));
    scheduleRead(consumer);

    run.runWithRandomFaults(() -> readEvents(simulator, consumer, run.getPublishedBatch()));

    assertThat(consumer.listRows(0, consumer.getCompletedBatch())).isNotEmpty();
  }

  @SeededTest
  void keepsEventsThroughRebuildAndRestoreUntilCursorPassesThem(long seed) throws IOException {
    startRun(new Simulator(seed), shape, traffic);
    long firstBatch = logCursor(0);
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > firstBatch + 30);
    long lastBatch = run.getPublishedBatch();
    List<List<Object>> expected = readAll(cluster, firstBatch, lastBatch);
    assertThat(expected).isNotEmpty();

    List<SimulatedNode> ledgers = cluster.listNodes(Role.LEDGER);
    wipeNodes(ledgers);
    assertThat(readAll(cluster, firstBatch, lastBatch)).isEqualTo(expected);

    getLeader()
        .runOnCoordinator(
            role -> role.findArchive().orElseThrow().enableArchive(SimulatedArchive.URL));
    run.waitUntil("a backup", () -> getCount("backups_total") > 0);
    run.waitForBatches(5);
    RestoredCluster restored = new RestoredCluster(cluster);
    restored.checkRestore(run);
    assertThat(
            readAll(restored.getCluster(), firstBatch, run.getPublishedBatch())
                .subList(0, expected.size()))
        .isEqualTo(expected);

    logCursor(lastBatch);
    Set<Integer> statuses = new HashSet<>();
    run.waitUntil(
        "the expiry of consumed events",
        () -> {
          HttpExchange.getResource(
              ledgers.get(0),
              "/v1/events?output_name=counts&after_batch=" + firstBatch,
              response -> statuses.add(response.status()));
          return statuses.contains(410);
        });
  }

  private void startRun(Simulator random, ClusterShape clusterShape, TrafficProfile profile) {
    simulator = random;
    clusterShape
        .putSetting(LedgerSettings.AUDIT_BYTES, 1)
        .putSetting(LedgerSettings.AUDIT_CHECKPOINT_BATCHES, 3);
    run = new SimulationRun(simulator, shape, profile, new CountEventsModel());
    cluster = run.getCluster();
    faults = run.getFaults();
  }

  private List<List<Object>> readAll(SimulatedCluster source, long afterBatch, long lastBatch) {
    EventsAreReadOnce consumer = new EventsAreReadOnce(source, run.getHistory(), afterBatch);
    readEvents(source.getSimulator(), consumer, lastBatch);
    return consumer.listRows(afterBatch, lastBatch);
  }

  private static void readEvents(Simulator clock, EventsAreReadOnce consumer, long lastBatch) {
    for (int second = 0; second < 120 && consumer.getCompletedBatch() < lastBatch; second++) {
      consumer.readPages(lastBatch);
      clock.runFor(1_000);
    }
    assertThat(consumer.getCompletedBatch()).isGreaterThanOrEqualTo(lastBatch);
  }

  private void scheduleRead(EventsAreReadOnce consumer) {
    simulator.schedule(
        simulator.drawLogUniform(100, 10_000),
        () -> {
          // An update adds a batch itself, so a smaller step would keep the cluster from being
          // idle.
          submitCursor(consumer.getCompletedBatch() / 8 * 8);
          consumer.readPages(run.getPublishedBatch());
          scheduleRead(consumer);
        });
  }

  /** Returns a published batch whose plan has the cursor. */
  private long logCursor(long batch) {
    run.waitUntil("the logged cursor", () -> submitCursor(batch));
    long plannedBatch = run.getHistory().getPlannedBatch() + 1;
    run.waitUntil("its publication", () -> run.getPublishedBatch() >= plannedBatch);
    return plannedBatch;
  }

  /** Returns whether the leader has this cursor already. */
  private boolean submitCursor(long batch) {
    return cluster
        .findLeader()
        .map(
            leader ->
                leader.node().callCoordinator(coordinator -> submitCursor(coordinator, batch)))
        .orElse(false);
  }

  private boolean submitCursor(Coordinator coordinator, long batch) {
    ByteString current = coordinator.getMetadata().getSourceRegistry().getValue(KEY);
    ByteString next = EventConsumers.encodeBatch(batch);
    if (!current.equals(next)) {
      SourceUpdate update =
          SourceUpdate.newBuilder()
              .addChanges(SourceCommands.createChange(KEY, current, next))
              .build();
      coordinator
          .getJobs()
          .submitCommand(
              SourceCommands.createCommand("cursor-" + updateCount++, update), unused -> {});
    }
    return current.equals(next);
  }
}
