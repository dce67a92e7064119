/** Tells senders which acknowledged ids are published, and which are missing. */
@NullMarked
package io.tallystream.coordinator.leader.confirmations;

import org.jspecify.annotations.NullMarked;
