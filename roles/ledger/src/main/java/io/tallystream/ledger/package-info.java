/** The entry points of a ledger shard and of its archive on the coordinators. */
@NullMarked
package io.tallystream.ledger;

import org.jspecify.annotations.NullMarked;
