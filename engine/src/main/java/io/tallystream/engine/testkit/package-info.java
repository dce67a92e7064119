/** Runs a job in one thread, with a manual clock and no cluster. */
@NullMarked
package io.tallystream.engine.testkit;

import org.jspecify.annotations.NullMarked;
