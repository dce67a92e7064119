/** The {@code tally} command. */
@NullMarked
package io.tallystream.cli;

import org.jspecify.annotations.NullMarked;
