package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;

/** The replicated log as a receiver sees it. Used on the main event loop. */
public interface BlockLog {
  /** Whether the log accepts input. */
  enum Status {
    AVAILABLE,
    /** The retained blocks or the disk have reached their bound. */
    FULL,
    /** This worker's disk lags, or no peer in another failure domain answers. */
    STALLED
  }

  /** Learns the outcome of one append, in a later event. */
  interface AppendListener {
    /** If {@code durable} is false, replication timed out and the block may or may not be kept. */
    void handleOutcome(boolean durable);
  }

  Status getStatus();

  /** Appends an encoded block to this worker's segment. The caller bounds the pending bytes. */
  void appendBlock(ByteSlice block, AppendListener listener);

  /** Returns the index that the next appended block will have. */
  long getNextBlockIndex();

  /** Returns this worker's index on the replication ring, whose neighbours hold its replicas. */
  int getRingIndex();
}
