package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.archive.BackupClient;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.JobFiles;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.analysis.DeterminismScanner;
import io.tallystream.cluster.node.NodeMain;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import io.tallystream.worker.context.TimelineStore;
import io.tallystream.worker.context.WorkerMembership;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A cluster in one directory: {@code cluster.conf}, {@code data/NAME}, {@code logs/NAME.log} and
 * {@code run/NAME.pid}. Each node is a background process that outlives this JVM. Thread-safe.
 * Failures are {@link ClusterException}s and {@link ConfigurationException}s.
 */
public final class LocalCluster {
  /** Exists while {@code tally restore} runs, and after it was interrupted. */
  public static final String RESTORE_DIRECTORY_NAME = "restore-incomplete";

  static final String RUN_DIRECTORY_NAME = "run";

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FIRST_BACKUP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration TERMINATE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  /** A killed process closes its sockets only after it has released its memory. */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private final Path directory;
  private final ClusterConfig config;
  private final LaunchOptions launchOptions;
  private final NodeProcesses processes;
  private final NodeHttpClient httpClient;
  private final StatusCollector statusCollector;
  private final FirstStart firstStart;

  private LocalCluster(Path directory, LaunchOptions launchOptions) {
    this.directory = directory;
    this.launchOptions = launchOptions;
    config = ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME));
    processes = new NodeProcesses(directory, config);
    httpClient = new NodeHttpClient(config, Principal.Kind.MONITOR);
    firstStart = new FirstStart(config, directory.resolve(RUN_DIRECTORY_NAME));
    statusCollector = new StatusCollector(config, processes, httpClient);
  }

  public static boolean hasCluster(Path directory) {
    return Files.exists(directory.resolve(ClusterConfig.FILE_NAME));
  }

  /** Writes the configuration of a new cluster, without starting it. */
  public static LocalCluster createCluster(
      Path directory, ClusterTemplate template, LaunchOptions launchOptions) {
    if (Files.isRegularFile(directory)) {
      throw new ConfigurationException("%s is a file, not a directory".formatted(directory));
    }
    Path file = directory.toAbsolutePath().normalize().resolve(ClusterConfig.FILE_NAME);
    ClusterConfig config = template.createConfig(file);
    checkNoOrphanedData(config);
    // Checked first, so that a cluster that cannot start leaves no configuration behind.
    DeterminismScanner.checkJob(JobLoader.loadClusterJob(config));
    checkLimits(config);
    config.spec().nodes().forEach(node -> checkPorts(node, launchOptions, Duration.ZERO));
    try {
      if (config.ledgerDatabase() != null) {
        config.ledgerDatabase().checkUnused();
      }
    } catch (IOException unusable) {
      throw new ClusterException(String.valueOf(unusable.getMessage()), unusable);
    }
    try {
      createDirectory(directory);
      template.setJob(JobFiles.copyJars(config.job(), directory));
      Files.writeString(
          file, template.formatConfig(), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
      if (config.credentialsDirectory() != null) {
        SecureClusterSetup.createMissingCredentials(config);
      }
    } catch (IOException failure) {
      throw new ClusterException("cannot create %s: %s".formatted(file, failure), failure);
    }
    return openCluster(directory, launchOptions);
  }

  /**
   * Creates a cluster's directory unless it exists. Git ignores a new one, because it is often
   * inside a checkout and may hold private keys.
   */
  public static void createDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      OwnerOnlyFiles.writeText(directory.toAbsolutePath().resolve(".gitignore"), "*\n");
    }
  }

  /** Refuses to create {@code config} beside the data of a cluster whose file is missing. */
  public static void checkNoOrphanedData(ClusterConfig config) {
    Path restoreDirectory = config.file().resolveSibling(RESTORE_DIRECTORY_NAME);
    if (Files.exists(restoreDirectory) && !Files.exists(config.file())) {
      throw new ConfigurationException(
          "%s exists; repeat 'tally restore'".formatted(restoreDirectory));
    }
    if (Files.exists(config.dataRoot()) && !Files.exists(config.file())) {
      throw new ConfigurationException(
          "%s exists but %s does not; restore the file or choose another directory"
              .formatted(config.dataRoot(), config.file()));
    }
  }

  public static LocalCluster openCluster(Path directory, LaunchOptions launchOptions) {
    if (!hasCluster(directory)) {
      throw new ConfigurationException(
          "%s holds no cluster (no %s); create one with: tally cluster start --directory %s"
              .formatted(
                  directory,
                  ClusterConfig.FILE_NAME,
                  AlarmCommands.quoteArgument(directory.toString())));
    }
    return new LocalCluster(directory.toAbsolutePath().normalize(), launchOptions);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Path getLogFile(String nodeName) {
    return processes.getLogFile(nodeName);
  }

  /** Describes why a node is not running, from the end of its log. */
  public String describeExit(String nodeName) {
    return processes.describeExit(nodeName);
  }

  /** Returns the node's process if it is running or paused. */
  public Optional<ProcessHandle> findProcess(String nodeName) {
    return processes.findProcess(nodeName);
  }

  /** Returns whether every node was started from this directory, and none is running now. */
  public boolean isStopped() {
    return config.spec().nodes().stream()
        .allMatch(node -> processes.hasPidFile(node.name()) && findProcess(node.name()).isEmpty());
  }

  boolean wasStartedHere(String nodeName) {
    return processes.hasPidFile(nodeName);
  }

  /** Returns the members that were started from this directory, and do not run now. */
  List<String> listStoppedMembers() {
    LocalClusterStatus status = getStatus();
    WorkerDomains members = WorkerDomains.fromReport(config.spec(), status.leaderReport());
    return status.nodes().stream()
        .filter(node -> !node.running())
        .map(LocalClusterStatus.Node::name)
        .filter(name -> processes.hasPidFile(name) && members.isMember(config.getNode(name)))
        .toList();
  }

  /** Returns those of {@code names} that answer, but were not started from this directory. */
  public List<String> listUnmanagedNodes(List<String> names) {
    return getStatus().nodes().stream()
        .filter(node -> node.running() && names.contains(node.name()))
        .map(LocalClusterStatus.Node::name)
        .filter(name -> findProcess(name).isEmpty())
        .toList();
  }

  /** Queries the nodes, which takes at most about one second. */
  public LocalClusterStatus getStatus() {
    return statusCollector.collectStatus();
  }

  /**
   * Starts every stopped node, and returns once the cluster accepts and publishes records. A new
   * cluster gets this release's feature level.
   */
  public void startCluster() {
    // The first start creates a cluster whose configuration was written or edited by hand.
    if (firstStart.hasNoData()) {
      DeterminismScanner.checkJob(JobLoader.loadClusterJob(config));
    }
    startNodes(config.spec().nodes());
    List<NodeSpec> pendingNodes = new ArrayList<>(config.spec().nodes());
    boolean ready =
        Polling.waitUntil(
            READY_TIMEOUT,
            () -> {
              pendingNodes.forEach(this::checkRunning);
              while (!pendingNodes.isEmpty()
                  && isReady(pendingNodes.get(pendingNodes.size() - 1))) {
                pendingNodes.remove(pendingNodes.size() - 1);
              }
              if (!pendingNodes.isEmpty()) {
                checkNotForked();
              }
              return pendingNodes.isEmpty();
            });
    if (!ready) {
      String name = pendingNodes.get(pendingNodes.size() - 1).name();
      throw new ClusterException(
          "%s is not ready after %d s; see %s"
              .formatted(name, READY_TIMEOUT.toSeconds(), getLogFile(name)));
    }
    if (firstStart.isPending()) {
      finalizeNewCluster();
      waitForFirstBackup();
    }
    firstStart.markFinished();
    // A long repair does not delay readiness.
    Polling.waitUntil(
        REPLICATION_TIMEOUT,
        () -> {
          boolean fullyReplicated = getStatus().fullyReplicated();
          // Nodes that have kept running can be ready before the leader finds a fork.
          checkNotForked();
          config.spec().nodes().forEach(this::checkRunning);
          return fullyReplicated;
        });
  }

  /**
   * Starts {@code nodeName} unless it is running, and returns once its process exists. For the last
   * node of a new cluster, it waits as {@link #startCluster} does.
   */
  public void startNode(String nodeName) {
    startNodes(List.of(config.getNode(nodeName)));
    if (firstStart.isPending() && filterByRunning(config.spec().nodes(), false).isEmpty()) {
      startCluster();
    }
  }

  /** Stops every node, paused ones too, and returns once the processes have exited. */
  public void stopCluster() {
    stopNodes(config.spec().nodes());
  }

  public void stopNode(String nodeName) {
    stopNodes(List.of(config.getNode(nodeName)));
  }

  /** Returns once this release's feature level is in force on every node. */
  private void finalizeNewCluster() {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    Polling.waitUntil(READY_TIMEOUT.multipliedBy(2), () -> tryFinalization(deadlineNanos));
    for (NodeSpec node : config.spec().nodes()) {
      if (!Polling.waitUntil(
          READY_TIMEOUT,
          () -> {
            checkRunning(node);
            return httpClient.fetchFeatureLevel(node).orElse(0) == FeatureLevel.BUILD_LEVEL;
          })) {
        throw new ClusterException(
            "%s lacks feature_level=%d after %d s; see %s"
                .formatted(
                    node.name(),
                    FeatureLevel.BUILD_LEVEL,
                    READY_TIMEOUT.toSeconds(),
                    getLogFile(node.name())));
      }
    }
  }

  /** Until the first batch, only a backup gives a restore the finalized feature level. */
  private void waitForFirstBackup() {
    if (config.archiveUrl().isEmpty()) {
      return;
    }
    try {
      new BackupClient(config).createBackup(FIRST_BACKUP_TIMEOUT);
    } catch (ClusterException unavailable) {
      // The cluster runs. The leader keeps trying the backup, and an alarm names the cause.
    }
  }

  /** The leader refuses while a node that is ready has yet to connect to it. */
  private boolean tryFinalization(long deadlineNanos) {
    config.spec().nodes().forEach(this::checkRunning);
    try {
      MembershipClient.finalizeUpgrade(config);
      return true;
    } catch (ConfigurationException refusal) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw refusal;
      }
      return false;
    }
  }

  /** A restore for several hosts leaves no data here, so the nodes would form an empty cluster. */
  private void checkNoRestoredHostData() {
    for (NodeSpec node : config.spec().nodes()) {
      Path bundle =
          directory.resolve(SecureClusterSetup.BUNDLES_DIRECTORY_NAME).resolve(node.host());
      if (Files.exists(bundle.resolve("data").resolve(node.name()))) {
        throw new ConfigurationException(
            "the restored data of %s is in %s; copy each host's directory to that host, and start its nodes there"
                .formatted(node.name(), bundle));
      }
    }
  }

  /** The file lock keeps two commands from starting one node twice. */
  private synchronized void startNodes(List<NodeSpec> nodes) {
    if (firstStart.hasNoData()) {
      checkNoRestoredHostData();
    }
    JvmSizing sizing = checkLimits(config);
    Path runDirectory = directory.resolve(RUN_DIRECTORY_NAME);
    try (FileChannel lockFile =
        FileChannel.open(
            Files.createDirectories(runDirectory).resolve("start.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lockFile.lock();
      List<NodeSpec> stoppedNodes = filterByRunning(nodes, false);
      for (NodeSpec node : stoppedNodes) {
        checkPorts(
            node,
            launchOptions,
            processes.hasPidFile(node.name()) ? PORT_RELEASE_TIMEOUT : Duration.ZERO);
      }
      if (firstStart.hasNoData()) {
        firstStart.markPending();
        if (stoppedNodes.equals(config.spec().nodes())) {
          NewJobOptions.completeFile(config);
        }
      }
      for (NodeSpec node : stoppedNodes) {
        List<String> command = new ArrayList<>(launchOptions.commandPrefix().apply(node));
        List<String> jvmOptions = new ArrayList<>(launchOptions.jvmOptions().apply(node));
        jvmOptions.add("-D" + NodeMain.LOG_FILE_PROPERTY + "=" + getLogFile(node.name()));
        command.addAll(NodeCommand.createCommand(config, node, sizing, jvmOptions));
        processes.startProcess(node.name(), command);
      }
    } catch (IOException failure) {
      throw new ClusterException("cannot write %s: %s".formatted(runDirectory, failure), failure);
    }
  }

  /** A paused process acts only on SIGKILL, which is safe: a node recovers from any crash. */
  private void stopNodes(List<NodeSpec> nodes) {
    if (!signalAndWait(nodes, ProcessHandle::destroy, TERMINATE_TIMEOUT)
        && !signalAndWait(nodes, ProcessHandle::destroyForcibly, KILL_TIMEOUT)) {
      throw new ClusterException(
          "still running after SIGKILL: "
              + filterByRunning(nodes, true).stream().map(NodeSpec::name).toList());
    }
  }

  private boolean signalAndWait(
      List<NodeSpec> nodes, Consumer<ProcessHandle> signal, Duration timeout) {
    List<ProcessHandle> signalled =
        nodes.stream().flatMap(node -> findProcess(node.name()).stream()).toList();
    signalled.forEach(signal);
    return Polling.waitUntil(
        timeout,
        () ->
            filterByRunning(nodes, true).isEmpty()
                && signalled.stream().allMatch(NodeProcesses::hasExited));
  }

  private List<NodeSpec> filterByRunning(List<NodeSpec> nodes, boolean running) {
    return nodes.stream().filter(node -> findProcess(node.name()).isPresent() == running).toList();
  }

  void checkRunning(NodeSpec node) {
    if (findProcess(node.name()).isEmpty()) {
      throw new ClusterException(processes.describeExit(node.name()));
    }
  }

  /**
   * A forked or fenced cluster never becomes ready. Its nodes stay up for the alarm's next step.
   */
  private void checkNotForked() {
    for (var query :
        httpClient.startQueries(config.spec().getNodes(Role.COORDINATOR), "/v1/status")) {
      for (JsonNode alarm :
          query
              .join()
              .map(status -> status.at("/leader_status/alarm_details"))
              .orElse(MissingNode.getInstance())) {
        if (List.of("history_forked", "archive_fenced").contains(alarm.path("code").asText())) {
          throw new ClusterException(
              alarm.path("cause").asText() + " " + alarm.path("next_step").asText());
        }
      }
    }
  }

  private boolean isReady(NodeSpec node) {
    // A worker that refuses input for a lasting reason, such as a full log, has started too.
    return httpClient
        .fetchResponse(node, "/ready")
        .filter(
            answer ->
                answer.isOk()
                    || (node.role() == Role.WORKER
                        && answer.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE
                        && !answer.body().contains(WorkerMembership.UNCONFIRMED)
                        && !answer.body().contains(TimelineStore.UNVERIFIED)))
        .isPresent();
  }

  private static JvmSizing checkLimits(ClusterConfig config) {
    JvmSizing sizing = new JvmSizing(MachineLimits.readLimits(), config.spec().nodes());
    sizing.checkLimits(config.spec().nodes().size());
    return sizing;
  }

  /** Skips a node with a command prefix, which may run in another network namespace. */
  private static void checkPorts(NodeSpec node, LaunchOptions launchOptions, Duration timeout) {
    if (!launchOptions.commandPrefix().apply(node).isEmpty()) {
      return;
    }
    for (Endpoint endpoint : node.listEndpoints()) {
      if (!Polling.waitUntil(timeout, () -> Ports.findBindError(endpoint).isEmpty())) {
        throw new ClusterException(
            "%s %s; stop the program that uses the port, or choose other ports (--base-port)"
                .formatted(
                    node.name(), Ports.findBindError(endpoint).orElse("found its port in use")));
      }
    }
  }
}
