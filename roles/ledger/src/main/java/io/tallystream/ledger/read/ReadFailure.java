package io.tallystream.ledger.read;

import io.tallystream.protocol.proto.ShardResult;
import java.util.OptionalLong;

/** Why a read has no answer. */
public record ReadFailure(Kind kind, String message) {
  /** Whether and when a retry can succeed. */
  public enum Kind {
    /** A shard is down, catching up or overloaded. */
    UNAVAILABLE,
    /** No visible batch has this number or holds this record. */
    NOT_VISIBLE,
    /** The data is past its retention, or was lost with a disk. */
    GONE,
    /** The cursor names a batch that is not in this timeline. */
    OTHER_TIMELINE
  }

  static ReadFailure createForShard(int shardIndex, long batch, ShardResult result) {
    return result.getOutcome() == ShardResult.Outcome.GONE
        ? new ReadFailure(
            Kind.GONE, "the requested data of batch %d is no longer retained".formatted(batch))
        : new ReadFailure(
            Kind.UNAVAILABLE,
            "ledger shard %d is unreachable, catching up or busy".formatted(shardIndex));
  }

  /**
   * Without a requested batch, a version that is gone only means that the read should be repeated.
   */
  public ReadFailure adaptToRequest(OptionalLong requestedBatch) {
    return requestedBatch.isPresent() ? this : new ReadFailure(Kind.UNAVAILABLE, message);
  }
}
