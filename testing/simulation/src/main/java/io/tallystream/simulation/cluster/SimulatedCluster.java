package io.tallystream.simulation.cluster;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.JobResolver;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Metrics;
import io.tallystream.simulation.model.JobModel;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.context.StorageSettings;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Every node of a cluster, running production code in one {@link Simulator}. */
public final class SimulatedCluster {
  /** A coordinator that considers itself the leader, and what it reports. */
  public record LeaderView(SimulatedNode node, LeaderStatus status) {}

  private final Simulator simulator;
  private final ClusterSpec spec;
  private final JobSchemas schemas;
  private final JobModel model;
  private final SimulatedArchive archive;
  private final MessageFaults messageFaults;
  private final Map<String, SimulatedNode> nodesByName = new LinkedHashMap<>();
  private final Set<String> damagedDomains = new LinkedHashSet<>();
  private boolean forkInjected;
  private final SortedMap<String, Long> stoppedProcessCounters = new TreeMap<>();
  private int maxDamagedDomainCount;
  private boolean hasAlteredOutput;
  private boolean hasHadFileError;
  private boolean externalSink;
  private boolean finalized;

  /** Creates the hosts. No node runs before {@link #startNodes}. */
  public SimulatedCluster(Simulator simulator, ClusterSpec spec, JobModel model) {
    this.simulator = simulator;
    this.spec = spec;
    this.schemas = model.getJob().getSchemas();
    this.model = model;
    this.archive = new SimulatedArchive(simulator);
    this.messageFaults = new MessageFaults(simulator);
    spec.nodes().forEach(node -> nodesByName.put(node.name(), new SimulatedNode(this, node, spec)));
  }

  /** Sets whether ledger nodes use an {@link ExternalSink}. */
  public void setExternalSink(boolean external) {
    externalSink = external;
  }

  public boolean hasExternalSink() {
    return externalSink;
  }

  public void startNodes() {
    for (SimulatedNode node : nodesByName.values()) {
      simulator.schedule(simulator.drawLogUniform(1, 200), node::startIfAllowed);
    }
  }

  /** Asks each leader for this release's feature level, from now until it is logged. */
  public void finalizeUpgrade() {
    if (finalized) {
      return;
    }
    findLeader()
        .ifPresent(
            leader ->
                leader
                    .node()
                    .runOnCoordinator(
                        coordinator -> {
                          finalized |=
                              Members.getFeatureLevel(coordinator.getMetadata().getMembership())
                                  >= FeatureLevel.BUILD_LEVEL;
                          coordinator
                              .getMembers()
                              .finalizeUpgrade(FeatureLevel.BUILD_LEVEL, result -> {});
                        }));
    simulator.schedule(Timeouts.POLL_MILLIS, this::finalizeUpgrade);
  }

  /** Starts a new worker whose configuration is the initial one plus itself. */
  public SimulatedNode addWorkerNode(String domain) {
    return addNode(Role.WORKER, domain);
  }

  /** Starts a new node whose file has the initial nodes, at their present addresses, and itself. */
  public SimulatedNode addNode(Role role, String domain) {
    int index = (int) nodesByName.values().stream().filter(node -> node.hasRole(role)).count();
    NodeSpec added = ClusterShape.createNode(role, index, domain);
    Stream<NodeSpec> initialNodes =
        spec.nodes().stream().map(node -> getNode(node.name()).getSpec());
    SimulatedNode node =
        new SimulatedNode(
            this,
            added,
            spec.withFirstLedgerNames(spec.listFirstLedgerNames())
                .withNodes(Stream.concat(initialNodes, Stream.of(added)).toList()));
    nodesByName.put(added.name(), node);
    node.startIfAllowed();
    return node;
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public SimulatedArchive getArchive() {
    return archive;
  }

  public JobModel getModel() {
    return model;
  }

  public boolean canJobFail() {
    return model.canFail();
  }

  public JobSchemas getSchemas() {
    return schemas;
  }

  public MessageFaults getMessageFaults() {
    return messageFaults;
  }

  public SimulatedNode getNode(String name) {
    return Objects.requireNonNull(nodesByName.get(Messenger.getNodeName(name)), name);
  }

  public List<SimulatedNode> listNodes() {
    return nodesByName.values().stream().filter(node -> !node.isRetired()).toList();
  }

  public List<SimulatedNode> listNodes(Role role) {
    return listNodes().stream().filter(node -> node.hasRole(role)).toList();
  }

  public List<Endpoint> listReceivers() {
    return spec.getNodes(Role.WORKER).stream().map(NodeSpec::getSiteEndpoint).toList();
  }

  /** Returns the domains whose disks were damaged and are not known to be repaired. Modifiable. */
  public Set<String> getDamagedDomains() {
    return damagedDomains;
  }

  /** Returns whether the fork phase has rolled back the coordinators' disks and has not ended. */
  public boolean isForkInjected() {
    return forkInjected;
  }

  public void setForkInjected(boolean forkInjected) {
    this.forkInjected = forkInjected;
  }

  void recordDamage(SimulatedNode node) {
    if (node.hasRole(Role.WORKER)) {
      Set<String> domains = new HashSet<>(damagedDomains);
      domains.add(node.getSpec().domain());
      listNodes(Role.WORKER).stream()
          .filter(SimulatedNode::hasLatentDamage)
          .forEach(worker -> domains.add(worker.getSpec().domain()));
      maxDamagedDomainCount = Math.max(maxDamagedDomainCount, domains.size());
    }
  }

  /**
   * Returns whether every copy of a released block may be gone: through a limit of the retention,
   * or through losses with no repair between them. A removal may have coincided with damage.
   */
  public boolean mayLackOriginals() {
    boolean hasRemoval =
        simulator.getOccurrenceCounts().containsKey("worker_removed") || countLoggedRemovals() > 0;
    long limitedDomainCount =
        nodesByName.values().stream()
            .filter(node -> node.hasRole(Role.WORKER))
            .filter(
                node ->
                    node.getHost().getDisk().wasCapacityLimited()
                        || node.getHost().wasHeapLimited())
            .map(node -> node.getSpec().domain())
            .distinct()
            .count();
    return maxDamagedDomainCount + limitedDomainCount + (hasRemoval ? 1 : 0)
            >= spec.getDurableDomainCount()
        || spec.settings().containsKey(StorageSettings.RETAINED_BLOCK_BYTES.name())
        || spec.settings().containsKey(StorageSettings.RESEND_INDEX_BYTES.name());
  }

  /** A removal takes effect when it is logged, which is before its operator hears of it. */
  private long countLoggedRemovals() {
    return listNodes(Role.COORDINATOR).stream()
        .map(SimulatedNode::findCoordinator)
        .filter(Objects::nonNull)
        .flatMap(coordinator -> coordinator.getMetadata().getMembership().getWorkersList().stream())
        .filter(member -> member.getState() == WorkerMember.State.REMOVED)
        .map(WorkerMember::getName)
        .distinct()
        .count();
  }

  /** Notes that a scenario has altered a worker's output, which is beyond the fault model. */
  public void recordAlteredOutput() {
    hasAlteredOutput = true;
  }

  /** Notes that a node has started with a file that disagrees with the others. */
  public void recordFileError() {
    hasHadFileError = true;
  }

  public boolean hasHadFileError() {
    return hasHadFileError;
  }

  public boolean hasAlteredOutput() {
    return hasAlteredOutput;
  }

  /** Returns the leader of the highest epoch among the coordinators that can answer. */
  public Optional<LeaderView> findLeader() {
    LeaderView leader = null;
    for (SimulatedNode node : nodesByName.values()) {
      Coordinator coordinator = node.findCoordinator();
      if (coordinator != null && !node.getHost().isPaused()) {
        LeaderStatus status = coordinator.getStatus().leaderStatus().orElse(null);
        if (status != null && (leader == null || status.epoch() > leader.status.epoch())) {
          leader = new LeaderView(node, status);
        }
      }
    }
    return Optional.ofNullable(leader);
  }

  public boolean isFullyReplicated() {
    return findLeader().map(leader -> leader.status.fullyReplicated()).orElse(false);
  }

  /** Returns every counter, summed over all processes that have run. */
  public SortedMap<String, Long> sumCounters() {
    SortedMap<String, Long> sums = new TreeMap<>(stoppedProcessCounters);
    for (SimulatedNode node : nodesByName.values()) {
      if (node.getHost().isRunning()) {
        addCounters(node.getHost().getEnvironment().getMetrics(), sums);
      }
    }
    return sums;
  }

  /** Compiles the job for one start of a worker, which begins without any upgrade's JAR. */
  CompiledJob compileJob() {
    return JobCompiler.compileVersions(
        model.getJob().definePipeline(JobParameters.EMPTY),
        new JobResolver() {
          @Override
          public Pipeline resolvePipeline(JobVersion version, ByteSlice jar) {
            return model.resolvePipeline(version, jar);
          }

          @Override
          public boolean isLoadedFromJar(JobVersion version) {
            return !version.getJarHash().isEmpty();
          }
        },
        spec.partitionCount());
  }

  void addCounters(Metrics metrics) {
    addCounters(metrics, stoppedProcessCounters);
  }

  private static void addCounters(Metrics metrics, Map<String, Long> sums) {
    for (Metrics.Metric metric : metrics.listMetrics()) {
      if (metric.name().endsWith("_total")) {
        sums.merge(metric.name(), metric.value().get(), Long::sum);
      }
    }
  }
}
