/** Resource sampling, and the figures of a run. */
@NullMarked
package io.tallystream.benchmarks.measure;

import org.jspecify.annotations.NullMarked;
