/** The traffic as a pure function of the seed, which the feed and the checker both evaluate. */
@NullMarked
package io.tallystream.benchmarks.traffic;

import org.jspecify.annotations.NullMarked;
