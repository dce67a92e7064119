/** The changelog of a partition's state, which the engine writes and the ledger stores. */
@NullMarked
package io.tallystream.protocol.changelog;

import org.jspecify.annotations.NullMarked;
