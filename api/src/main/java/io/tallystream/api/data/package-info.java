/** Schemas, columns and their binary encoding. */
@NullMarked
package io.tallystream.api.data;

import org.jspecify.annotations.NullMarked;
