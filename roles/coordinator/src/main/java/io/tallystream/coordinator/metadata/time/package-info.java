/** The logged watermark, expiry time and event time of each stream. */
@NullMarked
package io.tallystream.coordinator.metadata.time;

import org.jspecify.annotations.NullMarked;
