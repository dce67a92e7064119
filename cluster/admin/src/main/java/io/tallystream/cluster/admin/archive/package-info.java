/** The client of the archive's routes. */
@NullMarked
package io.tallystream.cluster.admin.archive;

import org.jspecify.annotations.NullMarked;
