/** Fences the ledger's shards, and moves a shard whose node has failed. */
@NullMarked
package io.tallystream.coordinator.leader.placement;

import org.jspecify.annotations.NullMarked;
