/** Stores, replicates and repairs blocks and checkpoints. */
@NullMarked
package io.tallystream.worker.storage;

import org.jspecify.annotations.NullMarked;
