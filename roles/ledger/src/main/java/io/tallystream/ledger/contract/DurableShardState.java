package io.tallystream.ledger.contract;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.List;

/**
 * A shard's durable state after a group of writes.
 *
 * @param leader the coordinator that fenced the shard, or empty
 * @param readable whether this is the primary, with every batch that a reader may have seen
 * @param primary the view in which the shard was last fenced
 * @param outputHashes each partition's output hash at the published batch
 */
public record DurableShardState(
    ShardStatus status,
    String leader,
    boolean readable,
    ShardPrimary primary,
    List<Long> outputHashes) {
  /** Returns one hash for the output hashes of a shard's partitions, in ascending order. */
  public static long computeDigest(List<Long> outputHashes) {
    long digest = 0;
    for (long outputHash : outputHashes) {
      digest = KeyHash.combineHash(~digest, outputHash);
    }
    return digest;
  }

  public boolean isFencedStandby() {
    return status.getFenced() && status.getCopy();
  }

  public boolean isFencedPrimary() {
    return status.getFenced() && !status.getCopy();
  }
}
