/** Moves partitions and sites so that the machines are equally busy. */
@NullMarked
package io.tallystream.coordinator.leader.balancing;

import org.jspecify.annotations.NullMarked;
