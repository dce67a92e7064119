/** Files for the states and the map output that exceed a worker's heap. They are only caches. */
@NullMarked
package io.tallystream.worker.spill;

import org.jspecify.annotations.NullMarked;
