/** The replicated state of the archive. */
@NullMarked
package io.tallystream.coordinator.metadata.archive;

import org.jspecify.annotations.NullMarked;
