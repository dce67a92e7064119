/** Runs a whole cluster under seeded faults, and checks its invariants and promises. */
@NullMarked
package io.tallystream.simulation;

import org.jspecify.annotations.NullMarked;
