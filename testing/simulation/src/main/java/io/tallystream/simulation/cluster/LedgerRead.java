package io.tallystream.simulation.cluster;

import java.util.List;

/**
 * A successful read of the ledger through one shard.
 *
 * @param batch for totals, the batch as of which they are; otherwise the requested batch
 * @param previouslyVisibleBatch the latest batch that any read had returned when this one began
 */
public record LedgerRead(
    Kind kind, String shard, long batch, long previouslyVisibleBatch, List<List<Object>> rows) {
  /** What was read. */
  public enum Kind {
    TOTALS,
    /** The ids of a batch's records, one per row. */
    MANIFEST,
    ROWS,
    REJECTS
  }

  @Override
  public String toString() {
    return "the read of %s at batch=%d through %s".formatted(kind, batch, shard);
  }
}
