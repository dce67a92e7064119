/**
 * The leader's soft state, rebuilt from reports after a failover, and the commands that change it.
 * It has no clock and no I/O.
 */
@NullMarked
package io.tallystream.coordinator.leader.state;

import org.jspecify.annotations.NullMarked;
