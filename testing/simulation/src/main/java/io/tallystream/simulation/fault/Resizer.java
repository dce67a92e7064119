package io.tallystream.simulation.fault;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An operator who adds and removes workers and ledger nodes, and moves coordinators, one at a time.
 */
public final class Resizer {
  private static final String NO_LEDGER_ANSWERS = "while no ledger node with a shard answers";
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long MAX_NON_MEMBER_MILLIS = 4_000;

  private final SimulatedCluster cluster;
  private final Faults faults;
  private final Simulator simulator;
  private boolean resizing;

  Resizer(SimulatedCluster cluster, Faults faults) {
    this.faults = faults;
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
  }

  public boolean isResizing() {
    return resizing;
  }

  /** Starts a worker that no other node's configuration lists, and makes it a member. */
  public void addWorker(String domain) {
    requestAddition(cluster.addWorkerNode(domain));
  }

  private void requestAddition(SimulatedNode worker) {
    worker.setMember(true);
    repeatRequest(
        (coordinator, onResult) ->
            coordinator
                .getMembers()
                .addWorker(
                    worker.getSpec(),
                    result ->
                        onResult.accept(
                            isRefusedForFileError(worker, result)
                                ? MembershipResult.PENDING
                                : result)),
        () -> simulator.recordFault("worker_added", worker));
  }

  /** The addition is repeated until the fault that put a mistake into the file has ended. */
  private static boolean isRefusedForFileError(SimulatedNode worker, MembershipResult result) {
    return worker
        .findDefinitionError()
        .map(
            error ->
                "The configuration file of %s has %s. These values cannot change"
                    .formatted(worker, error))
        .filter(result.refusal()::startsWith)
        .isPresent();
  }

  /** Drains {@code worker}, and destroys its host once the leader has removed it. */
  public void removeWorker(SimulatedNode worker) {
    removeWorker(worker, worker::retireNode);
  }

  /** Drains {@code worker}, and runs {@code onRemoved} once the leader has removed it. */
  public void removeWorker(SimulatedNode worker, Runnable onRemoved) {
    repeatRequest(
        (coordinator, onResult) ->
            coordinator.getMembers().removeWorker(worker.getSpec().name(), onResult),
        () -> {
          simulator.recordFault("worker_removed", worker);
          onRemoved.run();
        });
  }

  /** Like {@link #removeWorker}, and accepts the loss of what only {@code worker} holds. */
  public void removeLostWorker(SimulatedNode worker, Runnable onRemoved) {
    worker.recordAcceptedLoss();
    repeatRequest(
        (coordinator, onResult) ->
            coordinator.getMembers().removeLostWorker(worker.getSpec().name(), onResult),
        onRemoved);
  }

  /** Retires a removed worker, and reboots it on an empty disk, unless it has never started. */
  public void restartRemovedWorker(SimulatedNode worker) {
    worker.retireNode();
    worker.setMember(false);
    worker.getHost().getDisk().wipeDisk();
    simulator.recordFault("removed_worker_restart", worker);
    if (worker.getStartMillis() > 0) {
      worker.getHost().restartProcess();
    }
  }

  /**
   * Starts a ledger node that no other node's configuration lists, and makes it a member. The
   * leader may refuse while every other ledger node is stopped or restarting. The request is then
   * repeated, as the refusal advises.
   */
  public SimulatedNode addLedgerNode(String domain, Runnable onAdded) {
    SimulatedNode node = cluster.addNode(Role.LEDGER, domain);
    repeatRequest(
        (coordinator, onResult) ->
            coordinator
                .getMembers()
                .addLedgerNode(
                    node.getSpec(),
                    result ->
                        onResult.accept(
                            result.refusal().contains(NO_LEDGER_ANSWERS)
                                    && areOtherLedgerNodesRestarting(node)
                                ? MembershipResult.PENDING
                                : result)),
        () -> {
          simulator.recordFault("ledger_node_added", node);
          onAdded.run();
        });
    return node;
  }

  private boolean areOtherLedgerNodesRestarting(SimulatedNode added) {
    return cluster.listNodes(Role.LEDGER).stream()
        .filter(other -> other != added)
        .allMatch(
            other ->
                !other.getHost().isRunning()
                    || simulator.getNowMillis() - other.getStartMillis() < Timeouts.RESTART_MILLIS);
  }

  /** Drains {@code node}, and switches its host off once the leader has removed it. */
  public void removeLedgerNode(SimulatedNode node) {
    node.recordRemovalRequest();
    repeatRequest(
        (coordinator, onResult) ->
            coordinator.getMembers().removeLedgerNode(node.getSpec().name(), onResult),
        () -> {
          simulator.recordFault("ledger_node_removed", node);
          node.retireNode();
        });
  }

  /** Restarts {@code node} on {@code port}. The others read the edited file if they restart. */
  public void moveCoordinator(SimulatedNode node, int port) {
    NodeSpec moved =
        FileEdits.setNodePort(node.toString(), port)
            .apply(node.getConfiguration())
            .findNode(node.toString())
            .orElseThrow();
    repeatRequest(
        (coordinator, onResult) -> coordinator.getMembers().prepareCoordinatorMove(moved, onResult),
        () -> finishMove(node, port));
  }

  private void finishMove(SimulatedNode node, int port) {
    String name = node.getSpec().name();
    cluster
        .listNodes()
        .forEach(
            other ->
                other.setConfiguration(
                    FileEdits.setNodePort(name, port).apply(other.getConfiguration())));
    node.setSpec(node.getConfiguration().findNode(name).orElseThrow());
    faults.killNodes(List.of(node)).endFault();
    repeatRequest(
        (coordinator, onResult) ->
            coordinator.getMembers().moveCoordinator(node.getSpec(), onResult),
        () -> simulator.recordFault("coordinator_moved", node));
  }

  /** Moves a coordinator, or adds, removes or replaces a ledger node. */
  void changeOtherRoleRandomly(SimulatedNode target) {
    if (resizing) {
      return;
    }
    List<SimulatedNode> nodes = cluster.listNodes(Role.LEDGER);
    SimulatedNode node = nodes.get(simulator.getRandom().nextInt(nodes.size()));
    if (target.hasRole(Role.COORDINATOR) && cluster.listNodes(Role.COORDINATOR).size() >= 3) {
      moveCoordinator(target, target.getSpec().nodePort() == 1 ? 4 : 1);
    } else if (nodes.size() > 1 && simulator.drawChance(0.5)) {
      removeLedgerNode(node);
    } else if (!cluster.hasExternalSink()) {
      addLedgerNode(
          simulator.drawChance(0.5) ? target.getSpec().domain() : "ledger-" + nodes.size(),
          simulator.drawChance(0.5) ? () -> removeLedgerNode(node) : () -> {});
    }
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
      removeWorker(
          worker,
          () -> {
            restartRemovedWorker(worker);
            runAsNonMember(worker, worker.getHost()::cutPower);
          });
    } else {
      SimulatedNode added =
          cluster.addWorkerNode(
              simulator.drawChance(0.5) ? worker.getSpec().domain() : "added-" + workers.size());
      resizing = true;
      runAsNonMember(added, () -> requestAddition(added));
    }
  }

  /** Lets sites reach {@code worker} for a while, half of the time while no other node can. */
  private void runAsNonMember(SimulatedNode worker, Runnable onFinished) {
    worker.setMember(false);
    List<SimulatedHost> others = new ArrayList<>(Faults.listHosts(cluster.listNodes()));
    others.remove(worker.getHost());
    Faults.ActiveFault isolation =
        faults.separateHosts(
            List.of(worker.getHost()), simulator.drawChance(0.5) ? others : List.of());
    simulator.schedule(
        simulator.drawLogUniform(100, MAX_NON_MEMBER_MILLIS),
        () -> {
          isolation.endFault();
          onFinished.run();
        });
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
