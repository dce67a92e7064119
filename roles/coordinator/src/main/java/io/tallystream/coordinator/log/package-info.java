/** The replicated metadata log. */
@NullMarked
package io.tallystream.coordinator.log;

import org.jspecify.annotations.NullMarked;
