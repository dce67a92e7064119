/** {@code tally kafka} and its subcommands. */
@NullMarked
package io.tallystream.cli.kafka;

import org.jspecify.annotations.NullMarked;
