/** The source registry: what is known about each source whose records have no ids. */
@NullMarked
package io.tallystream.coordinator.metadata.sources;

import org.jspecify.annotations.NullMarked;
