/** Copies blocks from the workers to the archive. */
@NullMarked
package io.tallystream.ledger.archive;

import org.jspecify.annotations.NullMarked;
