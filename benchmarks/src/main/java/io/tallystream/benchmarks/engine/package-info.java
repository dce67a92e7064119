/** Times the engine alone, and holds user-style jobs to compare with the built-in ones. */
@NullMarked
package io.tallystream.benchmarks.engine;

import org.jspecify.annotations.NullMarked;
