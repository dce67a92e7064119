package io.tallystream.benchmarks.fault;

import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.BackgroundTasks;
import io.tallystream.benchmarks.system.Directories;
import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.benchmarks.workload.Fault.Action;
import io.tallystream.benchmarks.workload.Fault.Flag;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.ResponseBody;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Applies and undoes a schedule of faults, each on its own thread. */
public final class FaultInjector {
  /** Nodes are selected this long before a fault, since finding the leader takes time. */
  private static final long SELECTION_LEAD_MILLIS = 200;

  private static final long SNAPSHOT_LEAD_MILLIS = 5000;
  private static final long PRECONDITION_TIMEOUT_MILLIS = 15_000;
  private static final long POLL_MILLIS = 200;
  private static final int STATUS_TIMEOUT_MILLIS = 200;

  /** The leader needs this long to notice that a node has returned with a damaged disk. */
  private static final long DAMAGE_DETECTION_MILLIS = 5000;

  private final LocalCluster cluster;
  private final NodeHttpClient httpClient;
  private final ClusterSpec spec;
  private final NodeControl control;
  private final RunClock clock;
  private final long seed;
  private final Consumer<String> eventLog;
  private final List<FaultOutcome> outcomes = new CopyOnWriteArrayList<>();
  private final List<NodeSpec> selectedNodes = new ArrayList<>();
  private int selectionCount;
  private long nextDiskDamageMillis;

  public FaultInjector(
      LocalCluster cluster,
      NodeControl control,
      RunClock clock,
      long seed,
      Consumer<String> eventLog) {
    this.cluster = cluster;
    httpClient = new NodeHttpClient(cluster.getConfig(), Principal.Kind.MONITOR);
    this.control = control;
    this.clock = clock;
    this.seed = seed;
    this.eventLog = eventLog;
    spec = cluster.getConfig().spec();
  }

  /** Returns once every fault has been undone. */
  public void runFaults(List<Fault> faults, BackgroundTasks tasks) throws InterruptedException {
    List<Thread> threads = new ArrayList<>();
    for (Fault fault :
        faults.stream()
            .sorted(Comparator.comparingLong(FaultInjector::getPrepareMillis))
            .toList()) {
      clock.sleepUntil(getPrepareMillis(fault));
      String id = "fault_" + threads.size();
      threads.add(tasks.startTask(fault.getLabel(), () -> runFault(id, fault)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  public List<FaultOutcome> listOutcomes() {
    return outcomes.stream().sorted(Comparator.comparingLong(FaultOutcome::startMillis)).toList();
  }

  private static long getPrepareMillis(Fault fault) {
    long snapshotAge =
        fault.action() == Action.ROLLBACK_DISK ? fault.lookbackMillis() + SNAPSHOT_LEAD_MILLIS : 0;
    return fault.atMillis() - snapshotAge - SELECTION_LEAD_MILLIS;
  }

  private void runFault(String id, Fault fault) throws IOException, InterruptedException {
    List<NodeSpec> nodes = selectNodes(fault);
    List<String> names = nodes.stream().map(NodeSpec::name).toList();
    String description =
        names.isEmpty() || names.size() > 5
            ? fault.getLabel()
            : fault.getLabel() + " (" + String.join(", ", names) + ")";
    try {
      if (fault.action() == Action.ROLLBACK_DISK) {
        takeSnapshots(id, fault, nodes);
      }
      clock.sleepUntil(fault.atMillis());
      boolean applicable = fault.action() == Action.DISCONNECT_SITES || !nodes.isEmpty();
      if (!applicable || (fault.hasFlag(Flag.AWAIT_REPAIR) && !waitForRepair())) {
        eventLog.accept("skipped: " + description);
        outcomes.add(new FaultOutcome(fault, false, List.of(), fault.atMillis(), fault.atMillis()));
        return;
      }
      if (fault.hasFlag(Flag.MID_BATCH)) {
        waitForAllocation();
      }
      long startMillis = clock.getMillis();
      applyFault(id, fault, nodes);
      eventLog.accept("fault: " + description);
      long endMillis;
      try {
        clock.sleepUntil(startMillis + fault.durationMillis());
        endMillis = clock.getMillis();
      } finally {
        // An aborted run must not leave the nodes of an existing cluster paused or stopped.
        undoFault(id, fault, nodes);
      }
      eventLog.accept("undone: " + description);
      outcomes.add(new FaultOutcome(fault, true, names, startMillis, endMillis));
    } finally {
      synchronized (this) {
        nodes.forEach(selectedNodes::remove);
      }
      for (NodeSpec node : nodes) {
        Directories.deleteTree(getSnapshot(id, node).copyDirectory());
      }
    }
  }

  private void applyFault(String id, Fault fault, List<NodeSpec> nodes)
      throws IOException, InterruptedException {
    switch (fault.action()) {
      case PAUSE -> control.pauseNodes(nodes);
      case ISOLATE -> Firewall.isolateNodes(id, nodes, fault, spec);
      case KILL, WIPE_DISK, ROLLBACK_DISK, CORRUPT_DISK -> control.killNodes(nodes);
      case DISCONNECT_SITES -> {} // The feed processes apply it themselves.
    }
    for (NodeSpec node : nodes) {
      Path dataDirectory = cluster.getConfig().getDataDirectory(node.name());
      switch (fault.action()) {
        case WIPE_DISK -> Directories.deleteTree(dataDirectory);
        case ROLLBACK_DISK -> getSnapshot(id, node).restoreCopy();
        case CORRUPT_DISK ->
            DiskDamage.corruptFiles(dataDirectory, new Random(seed + fault.atMillis()));
        default -> {}
      }
    }
  }

  private void undoFault(String id, Fault fault, List<NodeSpec> nodes)
      throws IOException, InterruptedException {
    switch (fault.action()) {
      case PAUSE -> control.resumeNodes(nodes);
      case ISOLATE -> Firewall.removeIsolation(id);
      case KILL, WIPE_DISK, ROLLBACK_DISK, CORRUPT_DISK -> control.restartNodes(nodes);
      case DISCONNECT_SITES -> {}
    }
    if (fault.action().damagesDisk()) {
      synchronized (this) {
        nextDiskDamageMillis = clock.getMillis() + DAMAGE_DETECTION_MILLIS;
      }
    }
  }

  /** Copies most data beforehand, so that the nodes are paused only for the latest changes. */
  private void takeSnapshots(String id, Fault fault, List<NodeSpec> nodes)
      throws IOException, InterruptedException {
    for (NodeSpec node : nodes) {
      getSnapshot(id, node).copyChanges();
    }
    clock.sleepUntil(fault.atMillis() - fault.lookbackMillis());
    control.pauseNodes(nodes);
    try {
      for (NodeSpec node : nodes) {
        getSnapshot(id, node).copyChanges();
      }
    } finally {
      control.resumeNodes(nodes);
    }
  }

  private DiskSnapshot getSnapshot(String id, NodeSpec node) {
    return new DiskSnapshot(
        cluster.getConfig().getDataDirectory(node.name()),
        cluster.getConfig().getDataDirectory(node.name() + ".snapshot_" + id));
  }

  /** Returns the fault's nodes: different ones each time, and first those without another fault. */
  private List<NodeSpec> selectNodes(Fault fault) throws InterruptedException {
    Optional<NodeSpec> leader = Optional.empty();
    if (fault.target() == Fault.Target.LEADER || fault.target() == Fault.Target.COORDINATOR) {
      long deadlineMillis = clock.getMillis() + PRECONDITION_TIMEOUT_MILLIS;
      leader = findLeader();
      while (leader.isEmpty()
          && fault.target() == Fault.Target.LEADER
          && clock.getMillis() < deadlineMillis) {
        Thread.sleep(POLL_MILLIS);
        leader = findLeader();
      }
    }
    List<NodeSpec> candidates =
        new ArrayList<>(
            switch (fault.target()) {
              case LEADER -> leader.stream().toList();
              case SITES -> List.<NodeSpec>of();
              case ALL -> spec.nodes();
              default -> spec.getNodes(Role.valueOf(fault.target().name()));
            });
    List<NodeSpec> leaders = leader.stream().toList();
    synchronized (this) {
      Collections.rotate(candidates, -Math.floorMod(seed + selectionCount++, Integer.MAX_VALUE));
      candidates.sort(
          Comparator.<NodeSpec, Boolean>comparing(selectedNodes::contains)
              .thenComparing(leaders::contains));
      List<NodeSpec> nodes = candidates.stream().limit(fault.count()).toList();
      selectedNodes.addAll(nodes);
      return nodes;
    }
  }

  private Optional<NodeSpec> findLeader() {
    return Optional.ofNullable(cluster.getStatus().leader()).flatMap(spec::findNode);
  }

  /** Returns whether earlier damage is repaired, and if so blocks other faults that wait here. */
  private boolean waitForRepair() throws InterruptedException {
    long deadlineMillis = clock.getMillis() + PRECONDITION_TIMEOUT_MILLIS;
    while (clock.getMillis() < deadlineMillis) {
      long queryMillis = clock.getMillis();
      boolean fullyReplicated = cluster.getStatus().fullyReplicated();
      synchronized (this) {
        if (fullyReplicated && queryMillis >= nextDiskDamageMillis) {
          nextDiskDamageMillis = Long.MAX_VALUE;
          return true;
        }
      }
      Thread.sleep(POLL_MILLIS);
    }
    return false;
  }

  /** Returns just after the leader has planned a batch, or after two intervals without one. */
  private void waitForAllocation() throws InterruptedException {
    Optional<NodeSpec> leader = findLeader();
    if (leader.isPresent()) {
      long deadlineMillis = clock.getMillis() + 2 * spec.batchIntervalMillis();
      try {
        long initialBatch = fetchPlannedBatch(leader.get());
        while (fetchPlannedBatch(leader.get()) == initialBatch
            && clock.getMillis() < deadlineMillis) {
          Thread.sleep(1);
        }
      } catch (IOException unavailable) {
        // Another fault has stopped the leader, so no cut will come.
      }
    }
  }

  private long fetchPlannedBatch(NodeSpec leader) throws IOException {
    HttpURLConnection request = httpClient.openRequest(leader, "/v1/status");
    request.setConnectTimeout(STATUS_TIMEOUT_MILLIS);
    request.setReadTimeout(STATUS_TIMEOUT_MILLIS);
    try (InputStream body = ResponseBody.openBody(request)) {
      return Json.parseJson(new String(body.readAllBytes(), StandardCharsets.UTF_8))
          .path("planned_batch")
          .asLong();
    }
  }
}
