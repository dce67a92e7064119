/** The values that a coordinator reports to operators. */
@NullMarked
package io.tallystream.coordinator.status;

import org.jspecify.annotations.NullMarked;
