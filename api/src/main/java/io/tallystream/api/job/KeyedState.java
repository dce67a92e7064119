package io.tallystream.api.job;

/** The output fields and private fields of one key. Key fields are readable. */
public interface KeyedState extends MutableRow {
  /** Returns whether the key has no state: it was never seen, has expired or was cleared. */
  boolean isNew();

  /**
   * Drops the key's state once the function returns. Its output row, with the values that it has
   * then, stays in the ledger until the key writes another.
   */
  void clearState();
}
