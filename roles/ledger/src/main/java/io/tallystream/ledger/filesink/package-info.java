/** The built-in sink: a log of commits, merged lazily into one snapshot per partition. */
@NullMarked
package io.tallystream.ledger.filesink;

import org.jspecify.annotations.NullMarked;
