/** Compares every copy of history with the metadata log, and resolves a fork. */
@NullMarked
package io.tallystream.coordinator.leader.history;

import org.jspecify.annotations.NullMarked;
