package io.tallystream.kafka;

/** What the source does with a record that has no {@code stream_id} and {@code sequence}. */
public enum MissingIds {
  /** Stops its partition there, with an alarm. */
  STOP,
  /** Derives an id from its position, so that a record that was produced twice is billed twice. */
  OFFSET,
  /** Sends it to the reject output. */
  REJECT
}
