/** The connections between nodes: priorities, chunks, credits and requests. */
@NullMarked
package io.tallystream.protocol.transport;

import org.jspecify.annotations.NullMarked;
