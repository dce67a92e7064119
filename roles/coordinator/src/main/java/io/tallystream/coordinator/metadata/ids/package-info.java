/** The record ids that plans have accepted. */
@NullMarked
package io.tallystream.coordinator.metadata.ids;

import org.jspecify.annotations.NullMarked;
