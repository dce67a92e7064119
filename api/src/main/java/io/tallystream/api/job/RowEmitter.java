package io.tallystream.api.job;

/** Receives the rows of a {@link RecordStream#flatMap} function. */
public interface RowEmitter {
  /** Appends a row and returns a view of it, which is valid until the next call. */
  MutableRow addRow();
}
