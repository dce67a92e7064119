/** The production nodes, assembled on simulated hosts. */
@NullMarked
package io.tallystream.simulation.cluster;

import org.jspecify.annotations.NullMarked;
