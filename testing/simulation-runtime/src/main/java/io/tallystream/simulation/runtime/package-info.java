/** Simulated time, threads, network and disks, with fault injection, driven by one seed. */
@NullMarked
package io.tallystream.simulation.runtime;

import org.jspecify.annotations.NullMarked;
