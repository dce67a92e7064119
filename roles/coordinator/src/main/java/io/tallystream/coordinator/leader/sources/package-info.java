/** Answers the requests to the source registry. */
@NullMarked
package io.tallystream.coordinator.leader.sources;

import org.jspecify.annotations.NullMarked;
