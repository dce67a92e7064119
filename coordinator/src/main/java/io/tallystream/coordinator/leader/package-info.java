/** The leader's soft state and decisions for one epoch, rebuilt from reports after a failover. */
@NullMarked
package io.tallystream.coordinator.leader;

import org.jspecify.annotations.NullMarked;
