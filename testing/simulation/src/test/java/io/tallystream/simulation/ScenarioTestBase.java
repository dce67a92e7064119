package io.tallystream.simulation;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.model.JobModel;
import io.tallystream.simulation.model.UsageTotalsModel;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** A cluster under steady load, for scripted faults. Every invariant is checked throughout. */
abstract class ScenarioTestBase {
  static final long CHECKPOINT_INTERVAL_MILLIS = 1_000;
  static final TrafficProfile STEADY_TRAFFIC =
      new TrafficProfile(3, 30, 8, 100, 0.1, 0.05, 0, 0.01, false);

  final ClusterShape shape =
      new ClusterShape()
          .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, CHECKPOINT_INTERVAL_MILLIS)
          .putSetting(StorageSettings.LOG_FILE_BYTES, 4_096);
  TrafficProfile traffic = STEADY_TRAFFIC;
  JobModel model = new UsageTotalsModel();
  Simulator simulator;
  SimulationRun run;
  SimulatedCluster cluster;
  Faults faults;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("scenario.seeds", 4));
  }

  /** Starts the cluster, and returns at a random instant after some batches were published. */
  void startCluster(long seed) {
    createCluster(seed);
    run.waitForBatches(10);
    simulator.runFor(simulator.getRandom().nextInt(2_000));
  }

  /** Creates the cluster without advancing simulated time. */
  void createCluster(long seed) {
    simulator = new Simulator(seed);
    run = new SimulationRun(simulator, shape, traffic, model);
    cluster = run.getCluster();
    faults = run.getFaults();
  }

  SimulatedNode getLeader() {
    run.waitUntil("a leader", () -> cluster.findLeader().isPresent());
    return cluster.findLeader().orElseThrow().node();
  }

  SimulatedNode getWorker(int index) {
    return cluster.listNodes(Role.WORKER).get(index);
  }

  int getAcknowledgedCount() {
    return run.getWorkload().getHistory().getAcknowledgedCount();
  }

  long getCount(String faultOrCounter) {
    return run.getCoverage().getOrDefault(faultOrCounter, 0L);
  }

  /** Returns at the instant at which a matching message is sent. */
  Message waitForMessage(Predicate<Message> filter) {
    List<Message> matches = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (matches.isEmpty() && filter.test(message)) {
                matches.add(message);
              }
            });
    simulator.runUntil("a matching message", 60_000, () -> !matches.isEmpty());
    return matches.get(0);
  }

  /** Waits for an alarm that contains {@code text}, and returns it. */
  String waitForAlarm(String text) {
    run.waitUntil("an alarm with " + text, () -> !listAlarms(text).isEmpty());
    return listAlarms(text).get(0);
  }

  /** Returns the longest wait for any of the next {@code batchCount} batches. */
  long measureMaxStall(int batchCount) {
    long maxStallMillis = 0;
    for (int index = 0; index < batchCount; index++) {
      long startMillis = simulator.getNowMillis();
      run.waitForBatches(1);
      maxStallMillis = Math.max(maxStallMillis, simulator.getNowMillis() - startMillis);
    }
    return maxStallMillis;
  }

  Faults.ActiveFault separateFromOtherNodes(List<SimulatedNode> nodes) {
    List<SimulatedNode> others = new ArrayList<>(cluster.listNodes());
    others.removeAll(nodes);
    return faults.separateHosts(Faults.listHosts(nodes), Faults.listHosts(others));
  }

  Faults.ActiveFault separateSitesFrom(List<SimulatedNode> workers) {
    return faults.separateHosts(run.getWorkload().listHosts(), Faults.listHosts(workers));
  }

  BatchHeader getLastHeader() {
    return run.getHistory().getPlan(run.getHistory().getPlannedBatch()).getManifest().getHeader();
  }

  /** Restarts {@code nodes} on empty disks. */
  void wipeNodes(List<SimulatedNode> nodes) {
    Faults.ActiveFault outage = faults.killNodes(nodes);
    for (SimulatedNode node : nodes) {
      recordDamage(node);
      node.getHost().getDisk().wipeDisk();
    }
    outage.endFault();
  }

  void recordDamage(SimulatedNode node) {
    node.recordDamage();
    cluster.getDamagedDomains().add(node.getSpec().domain());
  }

  List<String> listAlarms(String text) {
    return cluster.findLeader().stream()
        .flatMap(leader -> leader.status().alarms().stream())
        .filter(alarm -> alarm.contains(text))
        .toList();
  }

  void setUnreadablePages(Role role, BiPredicate<String, Long> filter) {
    cluster.listNodes(role).forEach(node -> node.getHost().getDisk().setUnreadablePages(filter));
  }
}
