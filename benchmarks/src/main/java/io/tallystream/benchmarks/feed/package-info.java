/** The open-loop feed: processes that each simulate many sites on one event loop. */
@NullMarked
package io.tallystream.benchmarks.feed;

import org.jspecify.annotations.NullMarked;
