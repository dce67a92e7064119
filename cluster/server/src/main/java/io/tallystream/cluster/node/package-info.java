/** Assembles one node of any role in a process. */
@NullMarked
package io.tallystream.cluster.node;

import org.jspecify.annotations.NullMarked;
