package io.tallystream.ledger;

import io.tallystream.api.sink.Sink;
import io.tallystream.ledger.filesink.DecodeBudget;
import io.tallystream.ledger.read.QueryRouter;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.NodeEnvironment;
import org.jspecify.annotations.Nullable;

/**
 * What the shards of one ledger node share.
 *
 * @param externalSinks null for the built-in file sink
 * @param startMillis the monotonic time of the node's start
 */
record NodeContext(
    NodeEnvironment environment,
    ClusterSpec cluster,
    NodeSpec node,
    Messenger messenger,
    QueryRouter router,
    Sink.@Nullable Factory externalSinks,
    long startMillis,
    DecodeBudget decodeBudget) {
  private static final int MERGE_HEAP_DIVISOR = 8;

  private static final AlarmType STORAGE_FAILING =
      new AlarmType(
          "ledger_storage_failing",
          "Repair or replace the node's disk, or its sink. The node then catches up.");

  static long getMaxMergeBytes(NodeEnvironment environment) {
    return environment.getMaxHeapBytes() / MERGE_HEAP_DIVISOR;
  }

  void sendStorageAlarm(String cause) {
    Alarm alarm =
        STORAGE_FAILING.createAlarm(
            node.name(), "The storage of %s keeps failing: %s".formatted(node.name(), cause));
    for (NodeSpec coordinator : cluster.getNodes(Role.COORDINATOR)) {
      messenger.sendMessage(coordinator.name(), Envelope.newBuilder().setNodeAlarm(alarm));
    }
  }

  long getUptimeMillis() {
    return environment.getEventLoop().getMonotonicMillis() - startMillis;
  }

  /** A node stores a copy for each of its shards, and twice as many while another node is down. */
  int getMaxStoredShardCount() {
    return (int)
        Math.min(cluster.getShardCount(), 4 * cluster.getSetting(ClusterSpec.SHARDS_PER_NODE));
  }
}
