/** Requests checkpoints, releases the batches that they cover, and restores lost copies. */
@NullMarked
package io.tallystream.coordinator.leader.replication;

import org.jspecify.annotations.NullMarked;
