/** The coordinator role. */
@NullMarked
package io.tallystream.coordinator;

import org.jspecify.annotations.NullMarked;
