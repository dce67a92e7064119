/** Decides which offsets of which topics are billed, and logs that in the source registry. */
@NullMarked
package io.tallystream.kafka.registry;

import org.jspecify.annotations.NullMarked;
