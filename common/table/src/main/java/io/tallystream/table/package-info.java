/** The in-memory hash table that holds workers' state and the ledger's totals. */
@NullMarked
package io.tallystream.table;

import org.jspecify.annotations.NullMarked;
