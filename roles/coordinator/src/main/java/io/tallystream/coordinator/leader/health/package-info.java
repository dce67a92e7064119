/** Finds slow disks and links from the waits that nodes report. */
@NullMarked
package io.tallystream.coordinator.leader.health;

import org.jspecify.annotations.NullMarked;
