package io.tallystream.ledger.contract;

import io.tallystream.protocol.proto.ShardStatus;

/**
 * A shard's durable state after a group of writes.
 *
 * @param leader the coordinator that fenced the shard, or empty
 * @param readable whether the shard has every batch that a reader may have seen
 */
public record DurableShardState(ShardStatus status, String leader, boolean readable) {}
