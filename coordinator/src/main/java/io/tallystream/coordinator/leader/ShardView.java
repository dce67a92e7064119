package io.tallystream.coordinator.leader;

import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.ShardStatus;

/** What the leader knows about one ledger shard on one node, which is its holder or a copy. */
final class ShardView {
  /** The name of the node. */
  final String name;

  final int index;

  /** On the holder, how often the shard's holder has changed. */
  long viewNumber;

  /** The latest accepted status; its status number is 0 before the first. */
  ShardStatus status = ShardStatus.getDefaultInstance();

  /** Whether {@link #status} is from the current start of the shard, fenced in this epoch. */
  boolean fenced;

  long statusMillis;

  /** The latest fence of this epoch that any start of the shard has answered. */
  long answeredRequestNumber;

  /** The start nonce that the leader saw before it last confirmed its quorum. */
  long confirmedNonce;

  boolean confirming;

  /** The batch of the last publish request, or 0 after a discard request, and when it was sent. */
  long requestedBatch = -1;

  long requestMillis;

  /** Whether the node has sent a heartbeat, and so can hold the shard without a copy. */
  boolean sharesSink;

  /** The node's uptime at its last answer; 0 before the first. */
  long uptimeMillis;

  /** The rounds of fences since the last answer of any kind, and since the last status. */
  int silentRounds;

  int statusSilentRounds;

  /** Whether most workers wait for the node's link; see {@link HealthTracker}. */
  boolean degraded;

  /** Whether the node is to keep a copy. */
  boolean selected;

  /** Whether this leader has seen the copy being seeded. */
  boolean seeded;

  /** A batch that the holder had published {@link #lagRounds} rounds ago. */
  long awaitedBatch;

  int lagRounds;

  /** For how many rounds the copy has been able to take over. */
  int currentRounds;

  ShardView(String name, int index) {
    this.name = name;
    this.index = index;
  }

  /** Makes an attempt write to this holder. */
  AttemptSpec.Builder addressAttempt(AttemptSpec.Builder spec) {
    return spec.setLedgerNode(name).setViewNumber(viewNumber).setGeneration(status.getGeneration());
  }
}
