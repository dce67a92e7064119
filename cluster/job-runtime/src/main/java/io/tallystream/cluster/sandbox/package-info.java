/** Runs the code of a job so that a function that never returns cannot end a worker. */
@NullMarked
package io.tallystream.cluster.sandbox;

import org.jspecify.annotations.NullMarked;
