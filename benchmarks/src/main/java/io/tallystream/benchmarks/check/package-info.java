/**
 * The outside checker, which reads the ledger's HTTP API and trusts nothing else of the cluster.
 */
@NullMarked
package io.tallystream.benchmarks.check;

import org.jspecify.annotations.NullMarked;
