/** Compares every node's timeline with the metadata log, and resolves a fork. */
@NullMarked
package io.tallystream.coordinator.leader.timelines;

import org.jspecify.annotations.NullMarked;
