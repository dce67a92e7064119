/** Replaces unpublished plans, for a job upgrade or to quarantine poison records. */
@NullMarked
package io.tallystream.coordinator.leader.replan;

import org.jspecify.annotations.NullMarked;
