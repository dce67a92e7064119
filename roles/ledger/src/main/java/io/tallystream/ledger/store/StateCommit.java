package io.tallystream.ledger.store;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.Commit;

/**
 * A commit and the changes of the partition's state that came with it.
 *
 * @param changes an encoded {@code StateChanges}, or empty
 * @param rowsOmitted whether the commit lacks its changed rows, which {@code changes} determine
 */
public record StateCommit(Commit commit, ByteSlice changes, boolean rowsOmitted) {}
