/** Keeps an attempt running for every partition, and supplies it with map output. */
@NullMarked
package io.tallystream.coordinator.leader.scheduling;

import org.jspecify.annotations.NullMarked;
