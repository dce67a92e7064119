/** {@code tally send}: checks a whole file, then sends it through the client library. */
@NullMarked
package io.tallystream.cli.send;

import org.jspecify.annotations.NullMarked;
