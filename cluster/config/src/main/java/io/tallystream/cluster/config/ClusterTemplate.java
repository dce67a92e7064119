package io.tallystream.cluster.config;

import static com.typesafe.config.ConfigUtil.quoteString;

import com.typesafe.config.ConfigFactory;
import io.tallystream.postgresql.Database;
import io.tallystream.protocol.config.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Generates the configuration file of a new cluster. Nodes are named {@code coordinator-0}, {@code
 * ledger-0}, {@code worker-0} and so on, and take consecutive ports in that order.
 */
public final class ClusterTemplate {
  private String clusterId = UUID.randomUUID().toString();
  private final Map<String, Long> settings = new TreeMap<>();
  private int workerCount = 3;
  private int coordinatorCount = 3;
  private int ledgerShardCount = 1;
  private int partitionCount = 1000;
  private Duration batchInterval = Duration.ofSeconds(1);
  private int basePort = 7400;
  private boolean singleCopy;
  private boolean tls;
  private boolean forTests;
  private String archiveUrl = "";
  private @Nullable Path baseDirectory;
  private @Nullable Database ledgerDatabase;
  private JobConfig job = new JobConfig(JobConfig.DEFAULT_NAME, Map.of(), List.of());
  private UnaryOperator<String> hostResolver = nodeName -> "127.0.0.1";

  /** Continues the cluster {@code id}, which already shows whether it is for tests. */
  public ClusterTemplate setClusterId(String id) {
    clusterId = id;
    return setForTests(false);
  }

  public ClusterTemplate setWorkerCount(int count) {
    workerCount = count;
    return this;
  }

  public ClusterTemplate setCoordinatorCount(int count) {
    coordinatorCount = count;
    return this;
  }

  public ClusterTemplate setLedgerShardCount(int count) {
    ledgerShardCount = count;
    return this;
  }

  public ClusterTemplate setPartitionCount(int count) {
    partitionCount = count;
    return this;
  }

  public ClusterTemplate setBatchInterval(Duration interval) {
    batchInterval = interval;
    return this;
  }

  public ClusterTemplate setBasePort(int port) {
    basePort = port;
    return this;
  }

  public ClusterTemplate setSingleCopy(boolean enabled) {
    singleCopy = enabled;
    return this;
  }

  /** Makes every port require TLS and a credential. */
  public ClusterTemplate setTls(boolean enabled) {
    tls = enabled;
    return this;
  }

  /** Lets {@code tally bench} and {@code tally feed} write generated usage into the cluster. */
  public ClusterTemplate setForTests(boolean enabled) {
    forTests = enabled;
    return this;
  }

  /** Makes the paths of files inside {@code directory} relative, so that it can be copied. */
  public ClusterTemplate setBaseDirectory(Path directory) {
    baseDirectory = directory.toAbsolutePath().normalize();
    return this;
  }

  /** Puts the ledger into PostgreSQL; null selects the built-in ledger. */
  public ClusterTemplate setLedgerDatabase(@Nullable Database database) {
    ledgerDatabase = database;
    return this;
  }

  /** Sets the archive; an empty URL selects none. */
  public ClusterTemplate setArchiveUrl(String url) {
    archiveUrl = url;
    return this;
  }

  public ClusterTemplate setJob(JobConfig newJob) {
    job = newJob;
    return this;
  }

  public ClusterTemplate setJobName(String name) {
    return setJob(new JobConfig(name, job.options(), job.classpath()));
  }

  public ClusterTemplate putSettings(Map<String, Long> valuesByName) {
    settings.putAll(valuesByName);
    return this;
  }

  /** Sets the function from a node's name to its host, which is also its failure domain. */
  public ClusterTemplate setHostResolver(UnaryOperator<String> resolver) {
    hostResolver = resolver;
    return this;
  }

  /** Returns the number of consecutive ports that the nodes use. */
  public int getPortCount() {
    return 2 * (coordinatorCount + ledgerShardCount) + 3 * workerCount;
  }

  /** Returns the configuration that {@code file} would hold, or refuses invalid values. */
  public ClusterConfig createConfig(Path file) {
    SpecValidator.checkRange("base port", basePort, 1, SpecValidator.MAX_PORT - getPortCount() + 1);
    return ConfigParser.parseRoot(file, ConfigFactory.parseString(formatConfig()));
  }

  /** Returns the text of the configuration file. */
  public String formatConfig() {
    List<String> lines = new ArrayList<>();
    lines.add("# Tallystream cluster configuration; see docs/configuration.md.");
    lines.add(
        "# cluster_id, job, job_options, partitions, coordinators and ledger shards cannot change.");
    lines.add(ConfigVersion.LINE);
    lines.add(
        "cluster_id = "
            + quoteString(forTests ? ClusterConfig.TEST_CLUSTER_ID_PREFIX + clusterId : clusterId));
    lines.add("job = " + quoteString(job.name()));
    lines.add(formatObject("job_options", job.options()));
    lines.add(
        job.classpath().stream()
            .map(path -> formatPath(path))
            .collect(Collectors.joining(", ", "job_classpath = [", "]")));
    lines.add("partitions = " + partitionCount);
    lines.add("batch_interval = " + batchInterval.toMillis() + "ms");
    lines.add("single_copy = " + singleCopy);
    if (tls) {
      lines.add("credentials = " + CredentialStore.DIRECTORY_NAME);
    }
    if (ledgerDatabase != null) {
      lines.add("ledger.url = " + quoteString(ledgerDatabase.url().text()));
      if (ledgerDatabase.passwordFile() != null) {
        lines.add("ledger.password_file = " + formatPath(ledgerDatabase.passwordFile()));
      }
    }
    if (!archiveUrl.isEmpty()) {
      lines.add("archive = " + quoteString(archiveUrl));
    }
    lines.add(formatObject("settings", settings));
    lines.add("nodes = [");
    int port = addNodeLines(lines, Role.COORDINATOR, coordinatorCount, basePort);
    port = addNodeLines(lines, Role.LEDGER, ledgerShardCount, port);
    addNodeLines(lines, Role.WORKER, workerCount, port);
    lines.add("]\n");
    return String.join("\n", lines);
  }

  private String formatPath(Path path) {
    Path absolute = path.toAbsolutePath();
    return quoteString(
        (baseDirectory != null && absolute.normalize().startsWith(baseDirectory)
                ? baseDirectory.relativize(absolute.normalize())
                : absolute)
            .toString());
  }

  private static String formatObject(String key, Map<String, ?> entries) {
    StringBuilder text = new StringBuilder(key).append(" {\n");
    entries.forEach(
        (name, value) ->
            text.append("  ")
                .append(quoteString(name))
                .append(" = ")
                .append(value instanceof String string ? quoteString(string) : value)
                .append('\n'));
    return text.append('}').toString();
  }

  /** Returns the first unused port. */
  private int addNodeLines(List<String> lines, Role role, int nodeCount, int firstPort) {
    String roleName = ClusterConfig.formatRole(role);
    int port = firstPort;
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      String name = roleName + "-" + nodeIndex;
      String ports = "node_port = " + port++ + ", http_port = " + port++;
      if (role == Role.WORKER) {
        ports += ", site_port = " + port++;
      }
      lines.add(
          "  { name = %s, role = %s, host = %s, %s }"
              .formatted(name, roleName, quoteString(hostResolver.apply(name)), ports));
    }
    return port;
  }
}
