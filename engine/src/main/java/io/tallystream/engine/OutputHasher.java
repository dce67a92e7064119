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

  OutputHasher(PlanRules rules) {
    coversEncoding = !rules.isAtLeast(PlanRules.VERSION_4);
  }

  /** Adds shuffled rows whose effect on the state the output may not show. */
  void addInputRows(Columns rows) {
    if (!coversEncoding) {
      inputHash += RowDigest.computeDigest(rows);
    }
  }

  void addRangeSummary(ByteSlice encodedSummary, long rejectDigest) {
    inputHash =
        coversEncoding ? KeyHash.combineBytes(inputHash, encodedSummary) : inputHash + rejectDigest;
  }

  /** The low half of {@code recordKey} depends on whether the shuffle uses {@link RecordRanks}. */
  void addReducerReject(long recordKey, ByteSlice reason) {
    inputHash =
        coversEncoding
            ? KeyHash.combineBytes(KeyHash.combineHash(inputHash, recordKey), reason)
            : inputHash + KeyHash.combineBytes(recordKey & (-1L << 32), reason);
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
