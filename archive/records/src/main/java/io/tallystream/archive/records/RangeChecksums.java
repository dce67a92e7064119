package io.tallystream.archive.records;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.archive.parquet.RangeInputFile.RangeSource;
import io.tallystream.runtime.Checksums;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A checksum for each 64 KiB of a file, so that a read of any range can be verified. Parquet's own
 * checksums cover neither the footer, the indexes nor the page headers.
 */
final class RangeChecksums {
  private static final int RANGE_BYTES = 64 << 10;

  private RangeChecksums() {}

  static List<Integer> computeChecksums(byte[] content) {
    List<Integer> checksums = new ArrayList<>();
    for (int start = 0; start < content.length; start += RANGE_BYTES) {
      checksums.add(
          Checksums.computeCrc32c(
              new ByteSlice(content, start, Math.min(RANGE_BYTES, content.length - start))));
    }
    return checksums;
  }

  /** Returns a source that throws if a range of {@code source} differs from {@code checksums}. */
  static RangeSource wrapSource(RangeSource source, long fileBytes, List<Integer> checksums) {
    return (offset, byteCount) -> {
      int firstIndex = (int) (offset / RANGE_BYTES);
      int endIndex = (int) ((offset + byteCount + RANGE_BYTES - 1) / RANGE_BYTES);
      long start = (long) firstIndex * RANGE_BYTES;
      long end = Math.min(fileBytes, (long) endIndex * RANGE_BYTES);
      byte[] content = source.readRange(start, (int) (end - start));
      if (!computeChecksums(content).equals(checksums.subList(firstIndex, endIndex))) {
        throw new IOException("bytes %d to %d do not match their checksums".formatted(start, end));
      }
      int skippedBytes = (int) (offset - start);
      return Arrays.copyOfRange(content, skippedBytes, skippedBytes + byteCount);
    };
  }
}
