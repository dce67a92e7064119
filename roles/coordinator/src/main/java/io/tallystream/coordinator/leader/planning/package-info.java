/** Allocates durable blocks, control commands and times to the next batch. */
@NullMarked
package io.tallystream.coordinator.leader.planning;

import org.jspecify.annotations.NullMarked;
