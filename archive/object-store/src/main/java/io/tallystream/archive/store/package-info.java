/** Immutable objects that are created atomically, in a directory or an S3 bucket. */
@NullMarked
package io.tallystream.archive.store;

import org.jspecify.annotations.NullMarked;
