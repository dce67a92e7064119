/** The design's invariants and the promises to users, one class each. */
@NullMarked
package io.tallystream.simulation.invariant;

import org.jspecify.annotations.NullMarked;
