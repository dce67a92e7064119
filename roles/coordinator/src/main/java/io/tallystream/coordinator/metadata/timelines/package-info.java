/** The branches of the metadata log, by which a fork is detected. */
@NullMarked
package io.tallystream.coordinator.metadata.timelines;

import org.jspecify.annotations.NullMarked;
