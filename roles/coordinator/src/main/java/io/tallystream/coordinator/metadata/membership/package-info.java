/** The logged configuration and set of workers. */
@NullMarked
package io.tallystream.coordinator.metadata.membership;

import org.jspecify.annotations.NullMarked;
