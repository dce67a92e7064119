/** Writes a cluster's data directories from its archive. */
@NullMarked
package io.tallystream.archive.restore;

import org.jspecify.annotations.NullMarked;
