/** Archives each batch before its publication. See docs/archive.md. */
@NullMarked
package io.tallystream.coordinator.leader.archive;

import org.jspecify.annotations.NullMarked;
