/** Runs a job on columns. Everything here is a deterministic function without I/O. */
@NullMarked
package io.tallystream.engine;

import org.jspecify.annotations.NullMarked;
