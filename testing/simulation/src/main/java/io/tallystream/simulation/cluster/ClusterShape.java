package io.tallystream.simulation.cluster;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Setting;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The size and the settings of a simulated cluster. The defaults are a small, ordinary cluster. */
public final class ClusterShape {
  private final Map<String, Long> settings = new TreeMap<>();
  private int workerCount = 4;
  private int coordinatorCount = 3;
  private int shardCount = 2;
  private int domainCount = Integer.MAX_VALUE;
  private int partitionCount = 6;
  private long batchIntervalMillis = 200;
  private boolean externalSink;

  public static ClusterShape drawShape(Simulator simulator) {
    RandomGenerator random = simulator.getRandom();
    ClusterShape shape = new ClusterShape();
    shape.workerCount = simulator.drawChance(0.05) ? random.nextInt(6, 11) : random.nextInt(2, 6);
    shape.coordinatorCount = simulator.drawChance(0.2) ? 5 : 3;
    if (simulator.drawChance(0.04)) {
      shape.coordinatorCount = 1;
      shape.workerCount = random.nextInt(1, 4);
    }
    shape.shardCount = random.nextInt(1, 4);
    shape.domainCount = simulator.drawChance(0.5) ? random.nextInt(2, 6) : Integer.MAX_VALUE;
    shape.partitionCount = (int) simulator.drawLogUniform(shape.shardCount, 12);
    shape.batchIntervalMillis = simulator.drawChance(0.03) ? 1_000 : random.nextLong(50, 300);
    SettingRanges.drawSettings(simulator, shape::putSetting);
    if (shape.shardCount == 3 && shape.partitionCount >= 6) {
      shape.putSetting(ClusterSpec.SHARDS_PER_NODE, 2);
    }
    shape.externalSink = shape.shardCount == 1 && simulator.drawChance(0.5);
    return shape;
  }

  public ClusterShape setWorkerCount(int count) {
    workerCount = count;
    return this;
  }

  public ClusterShape setCoordinatorCount(int count) {
    coordinatorCount = count;
    return this;
  }

  public ClusterShape setShardCount(int count) {
    shardCount = count;
    return this;
  }

  public ClusterShape setDomainCount(int count) {
    domainCount = count;
    return this;
  }

  public ClusterShape setBatchIntervalMillis(long millis) {
    batchIntervalMillis = millis;
    return this;
  }

  public ClusterShape setPartitionCount(int count) {
    partitionCount = count;
    return this;
  }

  /** Gives the cluster one shard, whose sink stores no state, so that all recovery uses lineage. */
  public ClusterShape useExternalSink() {
    externalSink = true;
    return setShardCount(1);
  }

  public boolean hasExternalSink() {
    return externalSink;
  }

  public ClusterShape putSetting(Setting setting, long value) {
    setting.checkValue(value);
    settings.put(setting.name(), value);
    return this;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public long getBatchIntervalMillis() {
    return batchIntervalMillis;
  }

  /**
   * Assigns the domains in turn, so that they hold nodes of several roles. Coordinators are always
   * in distinct domains.
   */
  public ClusterSpec createSpec() {
    List<NodeSpec> nodes = new ArrayList<>();
    for (int index = 0; index < coordinatorCount; index++) {
      nodes.add(createNode(Role.COORDINATOR, index, "domain-" + index));
    }
    for (int index = 0; index < shardCount; index++) {
      nodes.add(createNode(Role.LEDGER, index, "domain-" + nodes.size() % domainCount));
    }
    for (int index = 0; index < workerCount; index++) {
      nodes.add(createNode(Role.WORKER, index, "domain-" + nodes.size() % domainCount));
    }
    return new ClusterSpec(
        "simulation", partitionCount, batchIntervalMillis, workerCount == 1, nodes, settings);
  }

  @Override
  public String toString() {
    return "workers=%d coordinators=%d shards=%d externalSink=%b domains=%s partitions=%d batchIntervalMillis=%d %s"
        .formatted(
            workerCount,
            coordinatorCount,
            shardCount,
            externalSink,
            domainCount == Integer.MAX_VALUE ? "per node" : domainCount,
            partitionCount,
            batchIntervalMillis,
            settings);
  }

  static NodeSpec createNode(Role role, int index, String domain) {
    String name = role.name().toLowerCase(Locale.ROOT) + "-" + index;
    return new NodeSpec(name, role, domain, name, 1, 2, 3);
  }
}
