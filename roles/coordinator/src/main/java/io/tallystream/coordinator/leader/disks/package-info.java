/** Detects that disks of several failure domains have lost data at the same time. */
@NullMarked
package io.tallystream.coordinator.leader.disks;

import org.jspecify.annotations.NullMarked;
