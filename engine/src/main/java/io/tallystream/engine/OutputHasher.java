package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.RowDigest;

/**
 * Computes the output hash of one batch and partition. From plan version 4 it covers only logical
 * values, so it does not change with an encoding or a chunk size. Up to version 3 it also covers
 * the bytes of the shuffle blocks.
 */
final class OutputHasher {
  private final boolean coversEncoding;
  private long inputHash;
  private long inputRowCount;

  /** The index, among the batch's input rows, of the first row of the current chunk. */
  private long chunkStartIndex;

  OutputHasher(PlanRules rules) {
    coversEncoding = !rules.isAtLeast(PlanRules.VERSION_4);
  }

  void startChunk(int rowCount) {
    chunkStartIndex = inputRowCount;
    inputRowCount += rowCount;
  }

  /** Adds the current chunk, whose effect on the state the output may not show. */
  void addInputRows(Columns rows) {
    if (!coversEncoding) {
      inputHash += RowDigest.computeOrderedDigest(rows, chunkStartIndex);
    }
  }

  void addRangeSummary(ByteSlice encodedSummary, long rejectDigest) {
    inputHash =
        coversEncoding ? KeyHash.combineBytes(inputHash, encodedSummary) : inputHash + rejectDigest;
  }

  /**
   * {@code recordKey} depends on whether the shuffle uses {@link RecordRanks}; {@code origin}, the
   * record's first row in the current chunk, does not.
   */
  void addReducerReject(long recordKey, int origin, ByteSlice reason) {
    inputHash =
        coversEncoding
            ? KeyHash.combineBytes(KeyHash.combineHash(inputHash, recordKey), reason)
            : inputHash
                + KeyHash.combineBytes(
                    KeyHash.combineHash(recordKey & (-1L << 32), chunkStartIndex + origin), reason);
  }

  long computeHash(
      long previousHash,
      long batch,
      long changedRowDigest,
      long finalRowDigest,
      BatchSummary summary,
      Columns splitRecords) {
    long hash = KeyHash.combineHash(previousHash, batch);
    hash = KeyHash.combineHash(hash, changedRowDigest);
    hash = KeyHash.combineHash(hash, finalRowDigest);
    hash = KeyHash.combineHash(hash, inputHash);
    hash = KeyHash.combineHash(hash, summary.processedCount);
    hash =
        KeyHash.combineHash(
            hash, coversEncoding ? summary.shuffleChecksum : summary.computeFilterDigest());
    return splitRecords.getRowCount() == 0
        ? hash
        : KeyHash.combineHash(hash, RowDigest.computeDigest(splitRecords));
  }
}
