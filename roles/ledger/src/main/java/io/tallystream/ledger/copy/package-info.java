/** The standby of a shard. */
@NullMarked
package io.tallystream.ledger.copy;

import org.jspecify.annotations.NullMarked;
