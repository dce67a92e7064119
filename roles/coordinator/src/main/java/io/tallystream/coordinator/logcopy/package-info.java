/** The committed metadata log in the form that ledger nodes copy, and its adoption. */
@NullMarked
package io.tallystream.coordinator.logcopy;

import org.jspecify.annotations.NullMarked;
