/** Runs map tasks, the shuffle and reducers, and commits their output to the ledger. */
@NullMarked
package io.tallystream.worker.execution;

import org.jspecify.annotations.NullMarked;
