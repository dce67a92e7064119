/** Derives the billed records from an archive, stores them as Parquet, and finds them. */
@NullMarked
package io.tallystream.archive.records;

import org.jspecify.annotations.NullMarked;
