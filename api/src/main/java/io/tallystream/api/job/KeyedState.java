package io.tallystream.api.job;

import io.tallystream.api.data.EventOutput;

/** The output fields and private fields of one key. Key fields are readable. */
public interface KeyedState extends MutableRow {
  /** Returns whether the key was never seen, has expired or was cleared. */
  boolean isNew();

  /**
   * Returns whether {@link #clearState}, or the expiry of an earlier release, has dropped private
   * fields that the job does not {@link Pipeline#allowReset allow} to be reset. The record is
   * rejected if the function reads such a field before it sets it, or finds {@link #isNew} true
   * before it has set them all.
   */
  default boolean hasLostFields() {
    return false;
  }

  /**
   * Drops the key's private fields once the function returns. Name those that may start again in
   * {@link Pipeline#allowReset}; the others are {@link #hasLostFields lost}. The key is evicted if
   * it has no output and loses no value. Its output fields are final: a later record may overwrite
   * them as {@link Pipeline#allowOverwrite} describes, but is rejected as {@code key_finalized} if
   * it reads one or has a built-in aggregate, so that no total restarts.
   */
  void clearState();

  /**
   * Drops all of the key's state once the function returns. Its output row stays in the ledger
   * until a later record, which starts from empty state, replaces it. That suits the latest
   * session, or a key that is never used again, but not a total.
   */
  void restartState();

  /**
   * Appends an event to an output that {@link Pipeline#emitTo} declares, and returns a view of it,
   * which is valid until the next call. If the record is rejected, its events are discarded.
   */
  default MutableRow emitEvent(EventOutput output) {
    throw new UnsupportedOperationException(getClass().getName() + " does not implement emitEvent");
  }

  /**
   * Appends a row to the input of the stage that {@link Pipeline#forwardTo} adds, and returns a
   * view of it, which is valid until the next call. A rejected record forwards nothing. All rows of
   * one record must have equal values in the fields that partition that stage: its join key, or
   * without a join its whole key.
   */
  default MutableRow forwardRow() {
    throw new UnsupportedOperationException(
        getClass().getName() + " does not implement forwardRow");
  }
}
