/** Runs a workload against a cluster, with faults, and checks and measures it from outside. */
@NullMarked
package io.tallystream.benchmarks;

import org.jspecify.annotations.NullMarked;
