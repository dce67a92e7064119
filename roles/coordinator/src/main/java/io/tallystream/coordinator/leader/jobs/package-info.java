/**
 * Queues control commands, and replaces unpublished plans for a job upgrade or to quarantine poison
 * records.
 */
@NullMarked
package io.tallystream.coordinator.leader.jobs;

import org.jspecify.annotations.NullMarked;
