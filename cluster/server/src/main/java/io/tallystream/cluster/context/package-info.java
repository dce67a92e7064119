/** The parts of a node process that its routes and monitors use. */
@NullMarked
package io.tallystream.cluster.context;

import org.jspecify.annotations.NullMarked;
