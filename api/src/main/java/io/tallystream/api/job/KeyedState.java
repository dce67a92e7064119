package io.tallystream.api.job;

/** The output fields and private fields of one key. Key fields are readable. */
public interface KeyedState extends MutableRow {
  /** Returns whether the key was never seen, has expired or was cleared. */
  boolean isNew();

  /**
   * Drops the key's private fields once the function returns, and the key itself if it has no
   * output. Its output fields are then final: a later record may overwrite them as {@link
   * Pipeline#allowOverwrite} describes, but is rejected as {@code key_finalized} if it reads one or
   * has a built-in aggregate, so that no total restarts.
   */
  void clearState();

  /**
   * Drops all of the key's state once the function returns. Its output row stays in the ledger
   * until a later record, which starts from empty state, replaces it. That suits the latest
   * session, or a key that is never used again, but not a total.
   */
  void restartState();
}
