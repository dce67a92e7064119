package io.tallystream.ledger.filesink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;

/**
 * The partition keys and the slots of one stored record. A key sets four bits of one word; at about
 * 13 bits a key, roughly 1 in 100 absent keys passes.
 */
final class BloomFilter {
  private static final long SEED = 0x2545F4914F6CDD1DL;
  private static final int KEYS_PER_WORD = 5;

  private final long[] words;

  BloomFilter(long[] hashes) {
    words = new long[1 + hashes.length / KEYS_PER_WORD];
    for (long hash : hashes) {
      words[getWordIndex(hash)] |= getBits(hash);
    }
  }

  static long[] hashKeys(Columns rows, int partitionFieldCount) {
    long[] hashes = new long[rows.getRowCount()];
    KeyHash.hashRows(rows, partitionFieldCount, 0, hashes.length, SEED, hashes);
    return hashes;
  }

  long getByteCount() {
    return (long) Long.BYTES * words.length;
  }

  boolean mayContain(long hash) {
    return (~words[getWordIndex(hash)] & getBits(hash)) == 0;
  }

  private int getWordIndex(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  /** A shift uses the low six bits of its distance. */
  private static long getBits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
