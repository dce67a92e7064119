/** Compares this worker's position in the metadata log with those of the other nodes. */
@NullMarked
package io.tallystream.worker.timelines;

import org.jspecify.annotations.NullMarked;
