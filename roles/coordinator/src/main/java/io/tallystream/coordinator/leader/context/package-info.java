/** The leader's access to its node: clock, messenger, metadata log and metrics. */
@NullMarked
package io.tallystream.coordinator.leader.context;

import org.jspecify.annotations.NullMarked;
