/** Runs a pipeline's stateless transforms on batches of rows. */
@NullMarked
package io.tallystream.engine.operator;

import org.jspecify.annotations.NullMarked;
