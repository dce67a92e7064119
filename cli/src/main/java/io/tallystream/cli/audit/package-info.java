/** The commands that read the ledger: {@code tally ledger} and {@code tally audit}. */
@NullMarked
package io.tallystream.cli.audit;

import org.jspecify.annotations.NullMarked;
