/** Checksummed storage on a {@code Disk}: the write-ahead log, whole files and node identity. */
@NullMarked
package io.tallystream.runtime.log;

import org.jspecify.annotations.NullMarked;
