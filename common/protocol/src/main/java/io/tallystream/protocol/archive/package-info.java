/** The layout of an archive, and its reader. See docs/archive.md. */
@NullMarked
package io.tallystream.protocol.archive;

import org.jspecify.annotations.NullMarked;
