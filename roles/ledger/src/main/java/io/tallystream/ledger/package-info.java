/** The entry points of a ledger shard and of its audit replica on the coordinators. */
@NullMarked
package io.tallystream.ledger;

import org.jspecify.annotations.NullMarked;
