/** The interface between a ledger shard and the storage that holds its results. */
@NullMarked
package io.tallystream.api.sink;

import org.jspecify.annotations.NullMarked;
