/** Passes the leader's polls to each feature of the worker, and sends their reports. */
@NullMarked
package io.tallystream.worker.polling;

import org.jspecify.annotations.NullMarked;
