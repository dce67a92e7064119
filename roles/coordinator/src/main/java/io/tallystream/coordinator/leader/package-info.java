/**
 * The leader of one epoch. Event handlers write the {@code state}, policies compute commands from
 * it and the metadata, and {@code CommandExecutor} carries those out. Each subpackage is one job.
 */
@NullMarked
package io.tallystream.coordinator.leader;

import org.jspecify.annotations.NullMarked;
