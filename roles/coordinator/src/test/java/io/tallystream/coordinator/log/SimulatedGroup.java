package io.tallystream.coordinator.log;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** A simulated Raft group in which every leader appends entries, and a checker of its history. */
final class SimulatedGroup {
  static final long LEADER_TIMEOUT_MILLIS =
      MetadataLogSettings.LEADER_TIMEOUT_MILLIS.defaultValue();
  private static final int APPEND_INTERVAL_MILLIS = 50;
  private static final int EXIT_DELAY_MILLIS = 50;
  private static final int MAX_PENDING_APPENDS = 8;
  private static final long RECOVERY_TIMEOUT_MILLIS = 10_000;

  final Simulator simulator;
  final MessageFaults messageFaults;
  final HistoryChecker checker = new HistoryChecker();
  final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<NodeSpec> nodes = new ArrayList<>();
  private final Map<String, Long> settings;
  private final Map<SimulatedHost, HistoryChecker.Member> membersByHost = new HashMap<>();
  private final List<NodeEnvironment> environments = new ArrayList<>();
  private final Map<SimulatedHost, NodeEnvironment> environmentsByHost = new HashMap<>();
  private final Map<SimulatedHost, RaftMetadataLog> logsByHost = new HashMap<>();
  private boolean appending = true;
  private boolean finalized;

  SimulatedGroup(long seed, int memberCount, Map<String, Long> settings) {
    this.settings = settings;
    simulator = new Simulator(seed);
    messageFaults = new MessageFaults(simulator);
    for (int index = 0; index < memberCount; index++) {
      hosts.add(simulator.createHost("coordinator-" + index));
      nodes.add(createNodeSpec(hosts.get(index).getName(), hosts.get(index)));
    }
    hosts.forEach(this::startMember);
  }

  /** Starts a group with the default settings, and waits until it commits. */
  static SimulatedGroup startGroup(long seed, int memberCount) {
    SimulatedGroup group = new SimulatedGroup(seed, memberCount, Map.of());
    group.waitForConvergence();
    return group;
  }

  /** Gives the name of the stopped {@code host} to a blank machine with another address. */
  SimulatedHost replaceHost(SimulatedHost host) {
    int index = hosts.indexOf(host);
    SimulatedHost replacement = simulator.createHost(host.getName() + "-replacement");
    hosts.set(index, replacement);
    nodes.set(index, createNodeSpec(nodes.get(index).name(), replacement));
    startMember(replacement);
    return replacement;
  }

  /** Stops the process of {@code host} as SIGTERM does, and then runs {@code onStopped}. */
  void stopMember(SimulatedHost host, Runnable onStopped) {
    NodeEnvironment environment = environmentsByHost.get(host);
    RaftMetadataLog log = logsByHost.get(host);
    raiseLevel(environment);
    Runnable exit =
        () -> {
          if (logsByHost.get(host) == log) {
            host.killProcess();
            onStopped.run();
          }
        };
    environment
        .getEventLoop()
        .execute(() -> log.prepareExit(sent -> simulator.schedule(EXIT_DELAY_MILLIS, exit)));
  }

  /** Raises the feature level of every running and every later process to that of this build. */
  void finalizeUpgrade() {
    finalized = true;
    environmentsByHost.values().forEach(SimulatedGroup::raiseLevel);
  }

  void markLeaderVerified() {
    SimulatedHost leader = getLeader();
    environmentsByHost.get(leader).getEventLoop().execute(logsByHost.get(leader)::markVerified);
  }

  private static void raiseLevel(NodeEnvironment environment) {
    environment.getFeatureLevel().raiseLevel(FeatureLevel.BUILD_LEVEL);
  }

  void startElection(SimulatedHost host) {
    environmentsByHost.get(host).getEventLoop().execute(logsByHost.get(host)::startElection);
  }

  void setAppending(boolean newAppending) {
    appending = newAppending;
  }

  HistoryChecker.Member getMember(SimulatedHost host) {
    return membersByHost.get(host);
  }

  MetadataLog.Status getStatus(SimulatedHost host) {
    return getMember(host).getLog().getStatus();
  }

  Optional<SimulatedHost> findLeader() {
    return hosts.stream()
        .filter(host -> host.isRunning() && getMember(host).isLeading())
        .filter(host -> getStatus(host).term() == checker.getHighestEpoch())
        .findFirst();
  }

  SimulatedHost getLeader() {
    return findLeader().orElseThrow();
  }

  List<SimulatedHost> listFollowers() {
    SimulatedHost leader = getLeader();
    return hosts.stream().filter(host -> !host.equals(leader)).toList();
  }

  void waitForCommits(int entryCount) {
    int expectedCount = checker.getCommittedCount() + entryCount;
    simulator.runUntil(
        entryCount + " more entries commit",
        RECOVERY_TIMEOUT_MILLIS + (long) entryCount * APPEND_INTERVAL_MILLIS,
        () -> checker.getCommittedCount() >= expectedCount);
  }

  /** Returns the simulated time until a leader of a later epoch has started. */
  long waitForNewLeader() {
    long startMillis = simulator.getNowMillis();
    long epoch = checker.getHighestEpoch();
    simulator.runUntil(
        "a new leader starts", RECOVERY_TIMEOUT_MILLIS, () -> checker.getHighestEpoch() > epoch);
    return simulator.getNowMillis() - startMillis;
  }

  /** Waits until every member has applied a new entry, and the leader reports none as lagging. */
  void waitForConvergence() {
    int committedCount = checker.getCommittedCount();
    simulator.runUntil(
        "every member catches up",
        RECOVERY_TIMEOUT_MILLIS,
        () ->
            hosts.stream().allMatch(host -> getMember(host).getAppliedCount() > committedCount)
                && hosts.stream().allMatch(host -> getStatus(host).caughtUp())
                && findLeader()
                    .filter(leader -> getStatus(leader).laggingMembers().isEmpty())
                    .isPresent());
  }

  /** Returns the sum of each metric over all processes that have run. */
  SortedMap<String, Long> sumMetrics() {
    SortedMap<String, Long> sums = new TreeMap<>();
    for (NodeEnvironment environment : environments) {
      environment
          .getMetrics()
          .listMetrics()
          .forEach(metric -> sums.merge(metric.name(), metric.value().get(), Long::sum));
    }
    return sums;
  }

  private static NodeSpec createNodeSpec(String name, SimulatedHost host) {
    return new NodeSpec(name, Role.COORDINATOR, name, host.getName(), 7400, 7401, 0);
  }

  private void startMember(SimulatedHost host) {
    String name = nodes.get(hosts.indexOf(host)).name();
    host.startProcess(
        environment -> {
          environments.add(environment);
          if (finalized) {
            raiseLevel(environment);
          }
          ClusterSpec spec = new ClusterSpec("test", 1, 1000, false, nodes, settings);
          Messenger messenger = NetworkMessenger.start(environment, spec, name);
          if (name.equals(host.getName())) {
            messenger = messageFaults.wrapMessenger(host, messenger);
          }
          RaftMetadataLog log = new RaftMetadataLog(environment, spec, name, messenger);
          environmentsByHost.put(host, environment);
          logsByHost.put(host, log);
          HistoryChecker.Member member = checker.new Member(log);
          membersByHost.put(host, member);
          member.getLog().start(member);
          environment
              .getEventLoop()
              .scheduleRepeating(APPEND_INTERVAL_MILLIS, () -> runWorkload(member));
        });
  }

  private void runWorkload(HistoryChecker.Member member) {
    if (appending && member.isLeading() && member.getPendingCount() < MAX_PENDING_APPENDS) {
      if (simulator.drawChance(0.3)) {
        member.confirmLeadership();
      }
      member.appendEntry((int) simulator.drawLogUniform(1, 2000));
    }
  }
}
