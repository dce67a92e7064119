/** Measures the leader's real CPU time in simulated clusters of any size. */
@NullMarked
package io.tallystream.simulation.capacity;

import org.jspecify.annotations.NullMarked;
