/** Stores individually deletable blobs in a record log. */
@NullMarked
package io.tallystream.worker.blob;

import org.jspecify.annotations.NullMarked;
