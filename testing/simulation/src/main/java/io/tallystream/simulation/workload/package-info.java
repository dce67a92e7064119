/** Simulated sites, and the history of what they sent and what was acknowledged. */
@NullMarked
package io.tallystream.simulation.workload;

import org.jspecify.annotations.NullMarked;
