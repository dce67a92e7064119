/** The interfaces through which a node reaches time, randomness, threads, network and disk. */
@NullMarked
package io.tallystream.runtime;

import org.jspecify.annotations.NullMarked;
