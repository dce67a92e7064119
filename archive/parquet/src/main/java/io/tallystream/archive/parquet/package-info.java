/** Parquet files for any schema. */
@NullMarked
package io.tallystream.archive.parquet;

import org.jspecify.annotations.NullMarked;
