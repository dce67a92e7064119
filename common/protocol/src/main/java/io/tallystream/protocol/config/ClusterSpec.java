package io.tallystream.protocol.config;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A cluster's configuration.
 *
 * @param nodes every node in the file; {@link LedgerMembers} has the current ledger nodes
 * @param singleCopy whether one synced copy counts as durable, for a cluster with one domain
 * @param settings the values of {@link Setting}s that differ from their defaults, by name
 * @param jobDefinition the job's part of the {@link ClusterDefinition}; empty outside a node
 * @param firstLedgerNames the ledger nodes with which the cluster was created, which are the first
 *     primaries of the shards, in turn; if empty, those in {@code nodes}
 */
public record ClusterSpec(
    String clusterId,
    int partitionCount,
    long batchIntervalMillis,
    boolean singleCopy,
    List<NodeSpec> nodes,
    Map<String, Long> settings,
    Map<String, String> jobDefinition,
    List<String> firstLedgerNames) {
  /** The number of copies that replication and repair aim for. */
  public static final int TARGET_COPY_COUNT = 3;

  /**
   * One for each other node spreads a lost machine's rebuild over all others, which more than
   * halves the stall when no state is warm. It is off because every shard stores every manifest,
   * which costs a tenth more bytes and CPU. Turn it on where workers lack the memory for warm
   * states; see journal/machine-loss.md.
   */
  public static final Setting SHARDS_PER_NODE =
      new Setting(
          "ledger_shards_per_node",
          1,
          1,
          16,
          "Shards that each ledger node of a new cluster holds. Their standbys are on different nodes. It cannot change, so raise it if you will add ledger nodes.");

  /** A feature of level 5, because earlier releases refuse a file that has this setting. */
  public static final Setting RESTORED =
      new Setting(
          "restored",
          0,
          0,
          1,
          "Set to 1 by `tally restore`. Nodes then refuse input and reads until they have the restored data, instead of forming an empty cluster.");

  /** The identity is a file name, whose length is limited. */
  private static final int MAX_IDENTITY_JOB_LENGTH = 40;

  public ClusterSpec {
    nodes = List.copyOf(nodes);
    settings = Map.copyOf(settings);
    jobDefinition = Map.copyOf(jobDefinition);
    firstLedgerNames = List.copyOf(firstLedgerNames);
  }

  /** Creates a configuration without a job definition. */
  public ClusterSpec(
      String clusterId,
      int partitionCount,
      long batchIntervalMillis,
      boolean singleCopy,
      List<NodeSpec> nodes,
      Map<String, Long> settings) {
    this(
        clusterId,
        partitionCount,
        batchIntervalMillis,
        singleCopy,
        nodes,
        settings,
        Map.of(),
        List.of());
  }

  public ClusterSpec withJobDefinition(Map<String, String> definition) {
    return new ClusterSpec(
        clusterId,
        partitionCount,
        batchIntervalMillis,
        singleCopy,
        nodes,
        settings,
        definition,
        firstLedgerNames);
  }

  public ClusterSpec withNodes(List<NodeSpec> newNodes) {
    return new ClusterSpec(
        clusterId,
        partitionCount,
        batchIntervalMillis,
        singleCopy,
        newNodes,
        settings,
        jobDefinition,
        firstLedgerNames);
  }

  public ClusterSpec withSettings(Map<String, Long> newSettings) {
    return new ClusterSpec(
        clusterId,
        partitionCount,
        batchIntervalMillis,
        singleCopy,
        nodes,
        newSettings,
        jobDefinition,
        firstLedgerNames);
  }

  public ClusterSpec withFirstLedgerNames(List<String> names) {
    return new ClusterSpec(
        clusterId,
        partitionCount,
        batchIntervalMillis,
        singleCopy,
        nodes,
        settings,
        jobDefinition,
        names);
  }

  /** Returns the ledger nodes with which the cluster was created. Some may have been removed. */
  public List<String> listFirstLedgerNames() {
    return firstLedgerNames.isEmpty()
        ? getNodes(Role.LEDGER).stream().map(NodeSpec::name).toList()
        : firstLedgerNames;
  }

  public List<NodeSpec> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public int getShardCount() {
    return listFirstLedgerNames().size() * (int) getSetting(SHARDS_PER_NODE);
  }

  /** Returns the ledger node that holds the shard {@code shardIndex} in a new cluster. */
  public String getFirstPrimary(int shardIndex) {
    List<String> names = listFirstLedgerNames();
    return names.get(shardIndex % names.size());
  }

  /** Returns one shard's part of {@code setting}, a size for all shards of a node. */
  public long getSettingPerShard(Setting setting) {
    long shardsPerNode = getSetting(SHARDS_PER_NODE);
    return (getSetting(setting) + shardsPerNode - 1) / shardsPerNode;
  }

  public Optional<NodeSpec> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  /** Returns the number of failure domains in which data must be synced to be durable. */
  public int getDurableDomainCount() {
    return singleCopy ? 1 : 2;
  }

  public long getSetting(Setting setting) {
    long value = settings.getOrDefault(setting.name(), setting.defaultValue());
    setting.checkValue(value);
    return value;
  }

  /** Returns the values for which stored data is valid, and which therefore must never change. */
  public String formatIdentity(String jobName) {
    return String.join(
        ".",
        clusterId,
        "partitions-" + partitionCount,
        "shards-" + getShardCount(),
        "job-" + jobName.substring(Math.max(0, jobName.length() - MAX_IDENTITY_JOB_LENGTH)));
  }

  /** Returns the index of the ledger shard that stores {@code partition}. */
  public static int getShardIndex(int partition, int shardCount) {
    return partition % shardCount;
  }
}
