/** The ledger nodes that are the primary and the standby of each shard. */
@NullMarked
package io.tallystream.coordinator.metadata.placement;

import org.jspecify.annotations.NullMarked;
