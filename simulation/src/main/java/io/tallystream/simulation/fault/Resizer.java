package io.tallystream.simulation.fault;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.MembershipResult;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** An operator who adds and removes workers, one at a time. */
public final class Resizer {
  private static final long POLL_INTERVAL_MILLIS = 200;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private boolean resizing;

  Resizer(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
  }

  public boolean isResizing() {
    return resizing;
  }

  /** Starts a worker that no other node's configuration lists, and makes it a member. */
  public void addWorker(String domain) {
    SimulatedNode worker = cluster.addWorkerNode(domain);
    repeatRequest(
        (coordinator, onResult) -> coordinator.addWorker(worker.getSpec(), onResult),
        () -> simulator.recordFault("worker_added", worker));
  }

  /** Drains {@code worker}, and destroys its host once the leader has removed it. */
  public void removeWorker(SimulatedNode worker) {
    repeatRequest(
        (coordinator, onResult) -> coordinator.removeWorker(worker.getSpec().name(), onResult),
        () -> {
          simulator.recordFault("worker_removed", worker);
          worker.retireNode();
        });
  }

  /** Adds or removes a worker. The first one stays, so that the sites know a receiver. */
  void resizeRandomly() {
    List<SimulatedNode> workers = cluster.listNodes(Role.WORKER);
    if (resizing || workers.size() == 1) {
      return;
    }
    SimulatedNode worker = workers.get(simulator.getRandom().nextInt(1, workers.size()));
    long otherDomainCount =
        workers.stream()
            .filter(other -> other != worker)
            .map(other -> other.getSpec().domain())
            .distinct()
            .count();
    if (otherDomainCount >= 2 && simulator.drawChance(0.6)) {
      removeWorker(worker);
    } else {
      addWorker(simulator.drawChance(0.5) ? worker.getSpec().domain() : "added-" + workers.size());
    }
  }

  private void repeatRequest(
      BiConsumer<Coordinator, Consumer<MembershipResult>> request, Runnable onDone) {
    resizing = true;
    List<MembershipResult> results = new ArrayList<>();
    pollLeader(coordinator -> request.accept(coordinator, results::add), results, onDone);
  }

  /** Sends {@code request} until one of the {@code results} that it collects is final. */
  private void pollLeader(
      Consumer<Coordinator> request, List<MembershipResult> results, Runnable onDone) {
    results.removeIf(MembershipResult.PENDING::equals);
    if (results.isEmpty()) {
      cluster.findLeader().ifPresent(leader -> leader.node().runOnCoordinator(request));
      simulator.schedule(POLL_INTERVAL_MILLIS, () -> pollLeader(request, results, onDone));
    } else if (results.stream().allMatch(MembershipResult.DONE::equals)) {
      resizing = false;
      onDone.run();
    } else {
      throw new AssertionError("A valid membership change was refused: " + results);
    }
  }
}
