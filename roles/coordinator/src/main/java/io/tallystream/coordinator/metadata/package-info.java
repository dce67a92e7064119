/** The replicated state: the result of applying the metadata log. */
@NullMarked
package io.tallystream.coordinator.metadata;

import org.jspecify.annotations.NullMarked;
