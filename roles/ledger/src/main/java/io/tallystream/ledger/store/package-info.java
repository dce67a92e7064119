/** Durable building blocks: logs of bulk data, and the small indexes that refer into them. */
@NullMarked
package io.tallystream.ledger.store;

import org.jspecify.annotations.NullMarked;
