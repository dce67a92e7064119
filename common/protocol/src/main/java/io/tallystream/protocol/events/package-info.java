/** Emitted events, their positions, and the cursors of their consumers. */
@NullMarked
package io.tallystream.protocol.events;

import org.jspecify.annotations.NullMarked;
