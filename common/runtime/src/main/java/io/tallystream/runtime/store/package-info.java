/** Stores of immutable objects outside the cluster. */
@NullMarked
package io.tallystream.runtime.store;

import org.jspecify.annotations.NullMarked;
