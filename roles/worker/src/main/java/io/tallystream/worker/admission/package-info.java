/** Decides which input a worker accepts, and at what rate. */
@NullMarked
package io.tallystream.worker.admission;

import org.jspecify.annotations.NullMarked;
