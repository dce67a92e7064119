package io.tallystream.protocol.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Checksums;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The configuration values that every node must share, and that never change. The first leader logs
 * them; see journal/logged-configuration.md.
 */
public record ClusterDefinition(SortedMap<String, String> values) {
  public static ClusterDefinition fromSpec(ClusterSpec spec) {
    SortedMap<String, String> values = new TreeMap<>(spec.jobDefinition());
    values.put("partitions", Integer.toString(spec.partitionCount()));
    values.put("ledger_shards", spec.listFirstLedgerNames().toString());
    long shardsPerNode = spec.getSetting(ClusterSpec.SHARDS_PER_NODE);
    if (shardsPerNode > 1) {
      values.put(ClusterSpec.SHARDS_PER_NODE.name(), Long.toString(shardsPerNode));
    }
    values.put("coordinators", new TreeSet<>(listNames(spec, Role.COORDINATOR)).toString());
    return new ClusterDefinition(values);
  }

  /** Returns a hash that is equal exactly for equal values. */
  public ByteString computeHash() {
    StringBuilder text = new StringBuilder();
    values.forEach(
        (key, value) ->
            text.append(key.length())
                .append(':')
                .append(key)
                .append(value.length())
                .append(':')
                .append(value));
    return ByteString.copyFrom(
        Checksums.computeSha256(ByteSlice.wrap(text.toString().getBytes(UTF_8))));
  }

  /** Names each value of {@code configured} that differs from {@code logged}, if any does. */
  public static Optional<String> describeDifferences(
      Map<String, String> configured, Map<String, String> logged) {
    Set<String> keys = new TreeSet<>(configured.keySet());
    keys.addAll(logged.keySet());
    List<String> differences = new ArrayList<>();
    for (String key : keys) {
      if (!Objects.equals(configured.get(key), logged.get(key))) {
        differences.add(
            "%s=%s, but the cluster has %s"
                .formatted(
                    key,
                    configured.getOrDefault(key, "(none)"),
                    logged.getOrDefault(key, "(none)")));
      }
    }
    return differences.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", differences));
  }

  private static List<String> listNames(ClusterSpec spec, Role role) {
    return spec.getNodes(role).stream().map(NodeSpec::name).toList();
  }
}
