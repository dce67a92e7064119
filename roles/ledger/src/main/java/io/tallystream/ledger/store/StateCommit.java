package io.tallystream.ledger.store;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.Commit;
import io.tallystream.runtime.Checksums;
import java.io.IOException;

/**
 * A commit and the changes of the partition's state that came with it.
 *
 * @param changes an encoded {@code StateChanges}, or empty
 * @param rowsOmitted whether the commit lacks its changed rows, which {@code changes} determine
 * @param checksum the CRC-32C of the encoded parts, which protects them until they are stored
 */
public record StateCommit(Commit commit, ByteSlice changes, boolean rowsOmitted, int checksum) {
  public StateCommit(Commit commit, ByteSlice changes, boolean rowsOmitted) {
    this(commit, changes, rowsOmitted, computeChecksum(commit, changes));
  }

  /** Throws if the encoded parts have changed in memory. The sender then repeats the commit. */
  public void verifyChecksum() throws IOException {
    if (checksum != computeChecksum(commit, changes)) {
      throw new IOException(
          "the commit of batch=%d, partition=%d changed in memory; test this machine's memory"
              .formatted(commit.summary().head().batch(), commit.summary().head().partition()));
    }
  }

  private static int computeChecksum(Commit commit, ByteSlice changes) {
    return Checksums.computeCrc32c(
        commit.rows().bytes(), commit.finalRows().bytes(), commit.rejects().bytes(), changes);
  }
}
