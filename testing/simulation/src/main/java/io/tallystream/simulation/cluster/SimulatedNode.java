package io.tallystream.simulation.cluster;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.HttpRoutes;
import io.tallystream.ledger.AuditReplicaHost;
import io.tallystream.ledger.LedgerNode;
import io.tallystream.ledger.http.LedgerHttpApi;
import io.tallystream.protocol.config.ClusterDefinition;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.membership.MembershipTracker;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.NodeRefusedException;
import io.tallystream.runtime.log.DirectoryIdentity;
import io.tallystream.simulation.runtime.InjectedIoException;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One node on its own host, with a supervisor that restarts it whenever it has stopped. */
public final class SimulatedNode {
  private static final long MAX_RESTART_DELAY_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private NodeSpec spec;
  private final SimulatedHost host;
  private final CpuCost cpuCost = new CpuCost(this::getHost);
  private @Nullable Coordinator coordinator;
  private @Nullable LedgerNode ledger;
  private @Nullable Worker worker;
  private HttpRoutes routes = new HttpRoutes();
  private @Nullable EventLoop httpLoop;
  private ClusterSpec configuration;
  private UnaryOperator<ClusterSpec> fileError = UnaryOperator.identity();
  private boolean startedWithFileError;
  private Optional<String> definitionError = Optional.empty();
  private boolean member = true;
  private boolean retired;
  private boolean removalRequested;
  private boolean lossAccepted;
  private int downCount;
  private int damageCount;
  private boolean hasLatentDamage;
  private long startMillis;

  SimulatedNode(SimulatedCluster cluster, NodeSpec spec, ClusterSpec configuration) {
    this.configuration = configuration;
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.spec = spec;
    this.host = simulator.createHost(spec.name());
    host.setHaltHandler(
        cause -> {
          boolean rightlyRefused =
              (startedWithFileError || removalRequested) && cause instanceof NodeRefusedException;
          if (isRefusedForRelease(cause)) {
            simulator.countOccurrence("old_release_refused");
            host.installRelease(FeatureLevel.BUILD_LEVEL + 1);
          } else if (!rightlyRefused && !InjectedIoException.isCauseOf(cause)) {
            simulator.reportFailure(new AssertionError(this + " halted: " + cause, cause));
          }
        });
    host.setStopListener(
        () -> {
          cluster.addCounters(host.getEnvironment().getMetrics());
          simulator.schedule(
              simulator.drawLogUniform(5, MAX_RESTART_DELAY_MILLIS), this::startIfAllowed);
        });
  }

  public NodeSpec getSpec() {
    return spec;
  }

  /** Notes that this node has moved to the address in {@code moved}. */
  public void setSpec(NodeSpec moved) {
    spec = moved;
  }

  /** Notes that an operator has asked to remove this ledger node, which may then halt. */
  public void recordRemovalRequest() {
    removalRequested = true;
  }

  public CpuCost getCpuCost() {
    return cpuCost;
  }

  public SimulatedHost getHost() {
    return host;
  }

  public boolean hasRole(Role role) {
    return spec.role() == role;
  }

  /** Returns the role object of a running coordinator. */
  public @Nullable Coordinator findCoordinator() {
    return host.isRunning() ? coordinator : null;
  }

  /** Calls the role object of a running coordinator on its event loop. */
  public <T> T callCoordinator(Function<Coordinator, T> call) {
    return host.callOnEventLoop(() -> call.apply(Objects.requireNonNull(coordinator)));
  }

  /** Like {@link #callCoordinator}, for an action without a result. */
  public void runOnCoordinator(Consumer<Coordinator> action) {
    callCoordinator(
        role -> {
          action.accept(role);
          return role;
        });
  }

  public SchemaVersion getWorkerSchema() {
    return Objects.requireNonNull(worker).getSchemaVersion();
  }

  /** Returns whether a running ledger node would answer {@code /ready} with 200. */
  public boolean isLedgerReady() {
    return host.callOnEventLoop(() -> Objects.requireNonNull(ledger).isReadable());
  }

  public ClusterSpec getConfiguration() {
    return configuration;
  }

  /** Sets what the node reads from its configuration file at its next start. */
  public void setConfiguration(ClusterSpec newConfiguration) {
    configuration = newConfiguration;
  }

  /** Sets a mistake in this node's file from its next start on; the identity function has none. */
  public void setFileError(UnaryOperator<ClusterSpec> error) {
    fileError = error;
  }

  /** Notes whether an operator has asked to add this worker, and has not removed it since. */
  public void setMember(boolean newMember) {
    member = newMember;
  }

  /** Names the mistakes in the cluster's definition in the latest process's file, if it has any. */
  public Optional<String> findDefinitionError() {
    return definitionError;
  }

  /** Returns whether the running process is a member's, with a correct file. */
  public boolean mayAcceptInput() {
    return member && !startedWithFileError;
  }

  /** Switches the host off for good. The cluster no longer lists the node. */
  public void retireNode() {
    retired = true;
    preventRestart();
    host.cutPower();
  }

  public boolean isRetired() {
    return retired;
  }

  /** Notes that an operator has asked to remove this worker with {@code --accept-loss}. */
  public void recordAcceptedLoss() {
    lossAccepted = true;
  }

  public boolean isLossAccepted() {
    return lossAccepted;
  }

  public long getStartMillis() {
    return startMillis;
  }

  /** Keeps the supervisor from starting the node until {@link #allowRestart}. Calls nest. */
  public void preventRestart() {
    downCount++;
  }

  public void allowRestart() {
    downCount--;
    startIfAllowed();
  }

  /** Returns how often the disk was damaged, each of which voids what the node had promised. */
  public int getDamageCount() {
    return damageCount;
  }

  public void recordDamage() {
    damageCount++;
    cluster.recordDamage(this);
  }

  /** Spares the identity file, without which a node rightly refuses a used directory. */
  public void corruptRandomFile() {
    host.getDisk().corruptRandomFile(name -> !name.startsWith("identity"));
  }

  public boolean hasLatentDamage() {
    return hasLatentDamage;
  }

  /** Notes damage that may take effect at any later recovery of the node's storage. */
  public void recordLatentDamage() {
    hasLatentDamage = true;
    cluster.recordDamage(this);
  }

  @Override
  public String toString() {
    return spec.name();
  }

  HttpRoutes getRoutes() {
    return routes;
  }

  EventLoop getHttpLoop() {
    return Objects.requireNonNull(httpLoop);
  }

  /** Returns the time that an HTTP client takes to read a chunk. */
  long drawClientDelayMillis() {
    return simulator.drawChance(0.02) ? simulator.drawLogUniform(1, 2_000) : 0;
  }

  void startIfAllowed() {
    if (downCount == 0 && !host.isRunning()) {
      startMillis = simulator.getNowMillis();
      coordinator = null;
      host.startProcess(this::startRole);
    }
  }

  private boolean isRefusedForRelease(Throwable cause) {
    return host.getEnvironment().getFeatureLevel().getSupportedLevel() == FeatureLevel.BUILD_LEVEL
        && (cause.getCause() instanceof DirectoryIdentity.UnsupportedFormatException
            || (cause instanceof NodeRefusedException
                && cause.toString().contains("feature_level=" + (FeatureLevel.BUILD_LEVEL + 1))));
  }

  private void startRole(NodeEnvironment environment) {
    ClusterSpec clusterSpec = fileError.apply(configuration);
    startedWithFileError = !clusterSpec.equals(configuration);
    definitionError =
        ClusterDefinition.describeDifferences(
            ClusterDefinition.fromSpec(clusterSpec).values(),
            ClusterDefinition.fromSpec(configuration).values());
    if (startedWithFileError) {
      cluster.recordFileError();
    }
    String name = spec.name();
    routes = new HttpRoutes();
    httpLoop = environment.createEventLoop("http");
    try {
      DirectoryIdentity.claimDirectory(
          environment.getDisk(),
          clusterSpec.formatIdentity("model"),
          name,
          host.getSupportedLevel());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Messenger messenger =
        cluster
            .getMessageFaults()
            .wrapMessenger(host, NetworkMessenger.start(environment, clusterSpec, name));
    switch (spec.role()) {
      case WORKER -> {
        worker =
            Worker.start(
                environment,
                clusterSpec,
                name,
                messenger,
                cpuCost.wrapJob(cluster.compileJob()),
                new SimulatedSandbox(simulator, cluster.compileJob()));
        worker.addRoutes(routes);
      }
      case COORDINATOR -> {
        coordinator =
            Coordinator.start(
                environment, clusterSpec, name, messenger, cluster.getArchive().loadConfig(name));
        AuditReplicaHost.start(environment, clusterSpec, name, messenger);
      }
      case LEDGER -> {
        new MembershipTracker(environment, clusterSpec, name, messenger).start();
        LedgerNode shard =
            cluster.hasExternalSink()
                ? LedgerNode.start(
                    environment,
                    clusterSpec,
                    name,
                    messenger,
                    cluster.getSchemas(),
                    new ExternalSink(environment, clusterSpec))
                : LedgerNode.start(environment, clusterSpec, name, messenger, cluster.getSchemas());
        ledger = shard;
        LedgerHttpApi.addRoutes(routes, environment, shard.getReader());
      }
    }
  }
}
