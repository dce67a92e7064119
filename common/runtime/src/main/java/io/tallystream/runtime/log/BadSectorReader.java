package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a file during recovery, with zeros in the place of the pages that have a bad sector. */
final class BadSectorReader {
  /** Each takes several slow reads, so a file with more ends the recovery. */
  private static final int MAX_BAD_PAGE_COUNT = 256;

  private final Disk disk;
  private final LogFile file;
  private final Set<Long> badPageIndexes = new HashSet<>();
  private @Nullable UnreadableDataException firstFailure;

  BadSectorReader(Disk disk, LogFile file) {
    this.disk = disk;
    this.file = file;
  }

  /** Returns the first read that met a bad sector, or null. */
  @Nullable UnreadableDataException getFirstFailure() {
    return firstFailure;
  }

  /** Returns whether a read has met a bad sector in the page of {@code offset} or a later one. */
  boolean hasBadPageFrom(long offset) {
    return badPageIndexes.stream().anyMatch(index -> index >= offset / DiskReads.PAGE_BYTES);
  }

  /** Returns the end of the last page in which a read has met a bad sector, or 0. */
  long getBadPageEndOffset() {
    return badPageIndexes.stream().mapToLong(index -> index + 1).max().orElse(0)
        * DiskReads.PAGE_BYTES;
  }

  private boolean isOnBadPage(long offset) {
    return badPageIndexes.contains(offset / DiskReads.PAGE_BYTES);
  }

  /** Returns the number of bytes from {@code offset} to its page's end or to {@code endOffset}. */
  private static int countPageBytes(long offset, long endOffset) {
    return (int) Math.min(endOffset - offset, DiskReads.PAGE_BYTES - offset % DiskReads.PAGE_BYTES);
  }

  ByteSlice readBytes(long offset, int length) throws IOException {
    try {
      return file.readBytes(offset, length);
    } catch (UnreadableDataException failure) {
      ByteWriter bytes = new ByteWriter(length);
      while (bytes.getLength() < length) {
        long position = offset + bytes.getLength();
        bytes.writeBytes(
            readWithinPage(position, countPageBytes(position, offset + length), failure));
      }
      return bytes.asSlice();
    }
  }

  /** Writes the given bytes again, except those on bad pages. */
  void rewriteBytes(long offset, int length) throws IOException {
    ByteSlice bytes = readBytes(offset, length);
    for (int index = 0; index < length; ) {
      int count =
          badPageIndexes.isEmpty() ? length : countPageBytes(offset + index, offset + length);
      if (!isOnBadPage(offset + index)) {
        file.handle().writeBytes(offset + index, bytes.slice(index, count));
      }
      index += count;
    }
  }

  private ByteSlice readWithinPage(long offset, int length, UnreadableDataException failure)
      throws IOException {
    if (!isOnBadPage(offset)) {
      try {
        return DiskReads.readOrReportBadSector(disk, () -> file.readBytes(offset, length));
      } catch (CorruptDataException badSector) {
        if (badPageIndexes.size() == MAX_BAD_PAGE_COUNT) {
          throw failure;
        }
        badPageIndexes.add(offset / DiskReads.PAGE_BYTES);
        firstFailure = Objects.requireNonNullElse(firstFailure, failure);
      }
    }
    return ByteSlice.wrap(new byte[length]);
  }
}
