/** Faults on real node processes: signals, disk damage and firewall rules. */
@NullMarked
package io.tallystream.benchmarks.fault;

import org.jspecify.annotations.NullMarked;
