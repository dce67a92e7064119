/** Measures the ledger's file sink without a cluster. */
@NullMarked
package io.tallystream.benchmarks.ledger;

import org.jspecify.annotations.NullMarked;
