/**
 * Reads of the whole ledger as of one batch, from any shard. Everything runs on the main event
 * loop.
 */
@NullMarked
package io.tallystream.ledger.read;

import org.jspecify.annotations.NullMarked;
