package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.FileFilter;
import io.tallystream.protocol.sources.SourceCommands;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * A Bloom filter of row hashes, with one partition per hash function, so that it can be truncated.
 * The source registry stores it, so its bit indexes must not change.
 */
final class RowFilter {
  private static final int MAX_HASH_COUNT = 16;
  private static final int MIN_PARTITION_BYTES = 4;
  private static final int MAX_BYTES = SourceCommands.MAX_VALUE_BYTES - 16;

  private final int hashCount;
  private final byte[] bits;

  RowFilter(long rowCount) {
    this(rowCount, MAX_BYTES);
  }

  RowFilter(long rowCount, int maxBytes) {
    int partitionBytes =
        (int) Math.min(maxBytes, MIN_PARTITION_BYTES + rowCount / Math.log(2) / Byte.SIZE);
    hashCount = Math.min(MAX_HASH_COUNT, maxBytes / partitionBytes);
    bits = new byte[hashCount * partitionBytes];
  }

  RowFilter(ByteString encoded) {
    FileFilter filter = ByteStrings.parseMessage(FileFilter.parser(), ByteStrings.toSlice(encoded));
    hashCount = filter.getHashCount();
    bits = filter.getBits().toByteArray();
  }

  void addHash(long rowHash) {
    for (int hashIndex = 0; hashIndex < hashCount; hashIndex++) {
      int bitIndex = computeBitIndex(rowHash, hashIndex);
      bits[bitIndex / Byte.SIZE] |= (byte) (1 << (bitIndex % Byte.SIZE));
    }
  }

  boolean mayContainHash(long rowHash) {
    for (int hashIndex = 0; hashIndex < hashCount; hashIndex++) {
      int bitIndex = computeBitIndex(rowHash, hashIndex);
      if ((bits[bitIndex / Byte.SIZE] & (1 << (bitIndex % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the probability that {@link #mayContainHash} is true for a hash that was not added. */
  double computeFalsePositiveRate() {
    int partitionBytes = bits.length / hashCount;
    double rate = 1;
    for (int hashIndex = 0; hashIndex < hashCount; hashIndex++) {
      BitSet partition =
          BitSet.valueOf(ByteBuffer.wrap(bits, hashIndex * partitionBytes, partitionBytes));
      rate *= (double) partition.cardinality() / partitionBytes / Byte.SIZE;
    }
    return rate;
  }

  ByteString encodeFilter() {
    return encodePartitions(hashCount);
  }

  /** Returns a filter with half as many partitions, or the empty value if none remains. */
  ByteString encodeHalf() {
    return encodePartitions(hashCount / 2);
  }

  private ByteString encodePartitions(int count) {
    return FileFilter.newBuilder()
        .setHashCount(count)
        .setBits(ByteString.copyFrom(bits, 0, bits.length / hashCount * count))
        .build()
        .toByteString();
  }

  private int computeBitIndex(long rowHash, int hashIndex) {
    int partitionBits = Byte.SIZE * bits.length / hashCount;
    return hashIndex * partitionBits
        + Math.floorMod(KeyHash.combineHash(rowHash, hashIndex), partitionBits);
  }
}
