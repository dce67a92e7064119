/** Streaming CSV and JSON Lines readers and writers for any schema. */
@NullMarked
package io.tallystream.formats;

import org.jspecify.annotations.NullMarked;
