/** The rules of the ledger contract, which hold whatever the sink is. */
@NullMarked
package io.tallystream.ledger.contract;

import org.jspecify.annotations.NullMarked;
