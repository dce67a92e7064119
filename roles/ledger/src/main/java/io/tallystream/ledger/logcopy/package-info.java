/** A ledger node's non-voting copy of the committed metadata log. */
@NullMarked
package io.tallystream.ledger.logcopy;

import org.jspecify.annotations.NullMarked;
