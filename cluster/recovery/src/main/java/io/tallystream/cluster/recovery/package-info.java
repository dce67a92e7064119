/** Recovers a cluster from lost or restored data directories, and exports records from them. */
@NullMarked
package io.tallystream.cluster.recovery;

import org.jspecify.annotations.NullMarked;
