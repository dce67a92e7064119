package io.tallystream.cluster.config;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses a {@link ClusterSpec} that cannot run or cannot keep the guarantees. */
public final class SpecValidator {
  static final int MAX_PORT = 65_535;

  private static final int MAX_PARTITION_COUNT = 65_536;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  private SpecValidator() {}

  static void validateSpec(ClusterSpec spec) {
    checkName("cluster_id", spec.clusterId());
    checkRange("partitions", spec.partitionCount(), 1, MAX_PARTITION_COUNT);
    checkRange("batch_interval in milliseconds", spec.batchIntervalMillis(), 10, 3_600_000);
    checkRange("coordinators", spec.getNodes(Role.COORDINATOR).size(), 1, 9);
    checkRange("workers", spec.getNodes(Role.WORKER).size(), 1, 10_000);
    checkRange("ledger shards", spec.listFirstLedgerNames().size(), 1, spec.partitionCount());
    checkRange("ledger nodes", spec.getNodes(Role.LEDGER).size(), 1, MAX_PARTITION_COUNT);
    int ledgerNodeCount = spec.listFirstLedgerNames().size();
    checkRange(
        ClusterSpec.SHARDS_PER_NODE.name(),
        spec.getSetting(ClusterSpec.SHARDS_PER_NODE),
        1,
        spec.partitionCount() / ledgerNodeCount);
    checkNodesAreDistinct(spec);
    long domainCount = spec.getNodes(Role.WORKER).stream().map(NodeSpec::domain).distinct().count();
    if (domainCount < spec.getDurableDomainCount()) {
      throw new ConfigurationException(
          "the workers are in 1 failure domain, but a record is durable only in 2; add a worker in another domain, or accept one copy with single_copy (--single-copy)");
    }
  }

  static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigurationException(
          "%s=%d must be between %d and %d".formatted(name, value, minimum, maximum));
    }
  }

  /** Refuses a {@code value} that cannot name a node or a cluster. */
  public static void checkName(String key, String value) {
    if (!NAME.matcher(value).matches()) {
      throw new ConfigurationException("%s=\"%s\" must match %s".formatted(key, value, NAME));
    }
  }

  private static void checkNodesAreDistinct(ClusterSpec spec) {
    Set<String> names = new HashSet<>();
    Map<Endpoint, String> ownersByEndpoint = new HashMap<>();
    for (NodeSpec node : spec.nodes()) {
      checkName("name", node.name());
      if (!names.add(node.name())) {
        throw new ConfigurationException("two nodes are named " + node.name());
      }
      for (Endpoint endpoint : node.listEndpoints()) {
        checkRange("port", endpoint.port(), 1, MAX_PORT);
        String owner = ownersByEndpoint.put(endpoint, node.name());
        if (owner != null) {
          throw new ConfigurationException(
              "%s and %s both listen on %s".formatted(owner, node.name(), endpoint));
        }
      }
    }
  }
}
