/** Passes the sites' publication queries to the leader. */
@NullMarked
package io.tallystream.worker.confirmations;

import org.jspecify.annotations.NullMarked;
