/** The logged versions of the workers' data directories, and possible losses of input. */
@NullMarked
package io.tallystream.coordinator.metadata.disks;

import org.jspecify.annotations.NullMarked;
