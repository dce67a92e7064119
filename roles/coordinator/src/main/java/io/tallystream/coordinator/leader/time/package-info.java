/** Gives each batch its plan time, expiry time and watermark. See docs/time.md. */
@NullMarked
package io.tallystream.coordinator.leader.time;

import org.jspecify.annotations.NullMarked;
