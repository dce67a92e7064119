package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.BatchContext;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.table.RowHashTable;

/** What operators read besides their input rows. */
public interface OperatorContext {
  BatchHeader getHeader();

  BatchContext getBatchContext();

  default PlanRules getPlanRules() {
    return PlanRules.forHeader(getHeader());
  }

  /** Writes the three id fields of the record at {@code origin}. Available before the shuffle. */
  default void writeRecordId(int origin, Columns target, int firstField, int rowIndex) {
    throw new IllegalStateException("record ids are not available after the shuffle");
  }

  /** Returns the range index of the record at {@code origin} times 2^32, plus its index there. */
  default long getRecordKey(int origin) {
    throw new IllegalStateException("the records of a sample have no range");
  }

  /**
   * Asks to leave {@code firstOrigin} and the later origins to another run of the chain, which
   * bounds its buffers. Returns whether that is granted.
   */
  default boolean deferOrigins(int firstOrigin) {
    return false;
  }

  /**
   * Returns the rows that a flatMap may still emit for one record within the range's output limit.
   */
  default int getRowAllowance() {
    return Integer.MAX_VALUE;
  }

  /** Returns whether rows of a window may have left this partition, at any earlier watermark. */
  default boolean hasWindowLeft(long startMillis) {
    return false;
  }

  /** Returns whether the record at {@code origin} counts in adjustment rows of closed windows. */
  default boolean adjustsClosedWindows(int origin) {
    return false;
  }

  /** Returns the stream id of the record at {@code origin} if it is a completion, or else 0. */
  default long getCompletionStreamId(int origin) {
    return 0;
  }

  /**
   * Returns whether the record at {@code origin} is a completion of a later stage. This stage has
   * counted it, and only computes its forwarded rows again.
   */
  default boolean isRecomputation(int origin) {
    return false;
  }

  /** Returns how many of its earliest windows a record missed in an abandoned batch. */
  default int getMissedWindowCount(int origin) {
    return 0;
  }

  /** Returns this partition's part of a lookup table. Available after the shuffle. */
  default RowHashTable getLookupTable(String name) {
    throw new IllegalStateException(
        "lookup table \"%s\" is not available before the shuffle".formatted(name));
  }
}
