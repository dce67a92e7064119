package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** One real coordinator among fake workers and ledger nodes, in simulated time. */
final class FakeCluster {
  static final long EVENT_TIME_MILLIS = SimulatedHost.START_WALL_CLOCK_MILLIS;

  final Simulator simulator = new Simulator(1);
  final ClusterSpec spec;
  final List<FakeWorker> workers = new ArrayList<>();
  final FakeLedger ledger;
  final SimulatedHost coordinatorHost;

  /** By block index, the block's only frame. */
  final List<FrameRange> frames = new ArrayList<>();

  int blockBytes = 1_000;

  private Coordinator coordinator;
  private long nextSequence;

  FakeCluster(int workerCount, int shardCount, int partitionCount, Map<Setting, Integer> settings) {
    spec = TestCluster.createSpec(workerCount, shardCount, partitionCount, settings);
    spec.getNodes(Role.WORKER)
        .forEach(node -> workers.add(new FakeWorker(this, spec, node.name())));
    ledger = new FakeLedger(this, spec);
    coordinatorHost = simulator.createHost("c0");
    coordinatorHost.startProcess(
        environment ->
            coordinator =
                Coordinator.start(
                    environment, spec, "c0", NetworkMessenger.start(environment, spec, "c0")));
    waitUntil("a leader", () -> coordinator != null && coordinator.isLeading());
    waitUntilFullyReplicated();
    finalizeUpgrade();
  }

  private void finalizeUpgrade() {
    MembershipResult result =
        requestResult(
            (target, callback) ->
                target.getMembers().finalizeUpgrade(FeatureLevel.BUILD_LEVEL, callback));
    waitUntil(
        "the finalization with result=" + result,
        () -> getMetadata().getFormatVersion() == FeatureLevel.BUILD_LEVEL);
  }

  FakeWorker getWorker(int index) {
    return workers.get(index);
  }

  Metadata getMetadata() {
    return coordinator.getMetadata();
  }

  <T> T callCoordinator(Function<Coordinator, T> action) {
    return coordinatorHost.callOnEventLoop(() -> action.apply(coordinator));
  }

  /** Makes a request of the coordinator, and waits for its callback. */
  <T> T requestResult(BiConsumer<Coordinator, Consumer<T>> request) {
    List<T> results = new ArrayList<>();
    callCoordinator(
        target -> {
          request.accept(target, results::add);
          return true;
        });
    waitUntil("a result", () -> !results.isEmpty());
    return results.get(0);
  }

  LeaderStatus getStatus() {
    return coordinator.getStatus().leaderStatus().orElseThrow();
  }

  long getMetric(String name) {
    return coordinatorHost.getEnvironment().getMetrics().getMetric(name, "").value().get();
  }

  /** Writes a block of new records to the first three running workers. */
  void writeBlock(int recordCount) {
    writeFrame(
        nextSequence,
        recordCount,
        workers.stream().filter(worker -> worker.host.isRunning()).limit(3).toList());
    nextSequence += recordCount;
  }

  void writeFrame(long firstSequence, int recordCount, List<FakeWorker> replicas) {
    long blockIndex = frames.size();
    frames.add(
        new FrameRange(TestCluster.SEGMENT, blockIndex, 0, recordCount, 7, 1, firstSequence));
    replicas.forEach(worker -> worker.blocks.addInterval(blockIndex, blockIndex + 1));
  }

  /** Writes a block and waits for its plan. */
  void planBatch(int recordCount) {
    long batch = getMetadata().getPlannedBatch() + 1;
    writeBlock(recordCount);
    waitUntil("the plan of batch " + batch, () -> getMetadata().getPlannedBatch() >= batch);
  }

  void publishBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      planBatch(10);
      waitUntilPublished();
    }
  }

  void waitUntilPublished() {
    waitUntil(
        "publication",
        () ->
            ledger.getPublishedBatch() == getMetadata().getPlannedBatch()
                && getStatus().publishedBatch() == ledger.getPublishedBatch());
  }

  void waitUntilFullyReplicated() {
    waitUntil("full replication", () -> coordinator.isLeading() && getStatus().fullyReplicated());
  }

  List<String> listAlarmCodes() {
    return getStatus().alarmDetails().stream().map(AlarmStatus::code).toList();
  }

  AlarmStatus waitForAlarm(String code) {
    waitUntil("alarm " + code, () -> listAlarmCodes().contains(code));
    return getStatus().alarmDetails().stream()
        .filter(alarm -> alarm.code().equals(code))
        .findFirst()
        .orElseThrow();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    simulator.runUntil(description, 150_000, condition);
  }

  void shiftCoordinatorClock(long shiftMillis) {
    coordinatorHost.shiftWallClock(shiftMillis);
  }

  void restartCoordinator() {
    Coordinator previous = coordinator;
    coordinatorHost.killProcess();
    coordinatorHost.restartProcess();
    waitUntil("a new leader", () -> coordinator != previous && coordinator.isLeading());
  }

  void setStalled(boolean stalled) {
    workers.forEach(worker -> worker.stalled = stalled);
  }
}
