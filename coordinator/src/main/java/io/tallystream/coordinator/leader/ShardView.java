package io.tallystream.coordinator.leader;

import io.tallystream.protocol.proto.ShardStatus;

/** What the leader knows about one ledger shard. */
final class ShardView {
  final String name;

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

  ShardView(String name) {
    this.name = name;
  }
}
