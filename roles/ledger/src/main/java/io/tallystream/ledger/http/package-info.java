/** The ledger's HTTP read API. */
@NullMarked
package io.tallystream.ledger.http;

import org.jspecify.annotations.NullMarked;
