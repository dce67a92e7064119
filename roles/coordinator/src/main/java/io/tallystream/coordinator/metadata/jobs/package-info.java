/** The job versions, lookup tables and control commands that plans have applied. */
@NullMarked
package io.tallystream.coordinator.metadata.jobs;

import org.jspecify.annotations.NullMarked;
