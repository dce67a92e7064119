/** Measures the metadata log alone, on three processes. */
@NullMarked
package io.tallystream.benchmarks.metadata;

import org.jspecify.annotations.NullMarked;
