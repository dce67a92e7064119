package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Recovers one file: visits its records, reports damage and cuts off a torn tail. */
final class LogFileScanner {
  private static final int WINDOW_BYTES = 256 << 10;
  private static final int SECTOR_BYTES = 512;

  private record LocatedHeader(long offset, RecordHeader header) {}

  private interface ByteSource {
    ByteSlice readBytes(long offset, int length) throws IOException;
  }

  private final LogFile file;
  private final BadSectorReader reader;
  private final long fileSize;
  private final RecordLog.Visitor visitor;

  /** Unreadable bytes below this offset are damage; at or above it they may be a torn write. */
  private long syncedOffset;

  /** A bad sector below this offset may have been replaced by zeros since an earlier recovery. */
  private final long earlierBadPageEndOffset;

  private boolean empty = true;

  /**
   * @param sealed whether the file was completely synced, with its end marker
   * @param earlierBadPageEndOffset the greatest {@link #getBadPageEndOffset} of earlier recoveries
   */
  LogFileScanner(
      Disk disk,
      LogFile file,
      boolean sealed,
      long earlierBadPageEndOffset,
      RecordLog.Visitor visitor)
      throws IOException {
    this.file = file;
    this.reader = new BadSectorReader(disk, file);
    this.fileSize = file.handle().getSize();
    this.visitor = visitor;
    this.earlierBadPageEndOffset = earlierBadPageEndOffset;
    this.syncedOffset = sealed ? Long.MAX_VALUE : 0;
  }

  /** Returns the first record at or after {@code offset} whose header is intact, or null. */
  static @Nullable RecordLocation findRecord(LogFile file, long offset) throws IOException {
    LocatedHeader next = findHeader(file, file::readBytes, file.handle().getSize(), offset);
    return next == null || next.header().isEndMarker()
        ? null
        : new RecordLocation(file.id(), next.offset(), next.header().length());
  }

  /** Returns whether the scan found neither a record nor damage. */
  boolean isEmpty() {
    return empty;
  }

  /** Returns the end of the last page in which the scan has met a bad sector, or 0. */
  long getBadPageEndOffset() {
    return reader.getBadPageEndOffset();
  }

  void scanFile() throws IOException {
    scanRecords();
    UnreadableDataException failure = reader.getFirstFailure();
    if (failure != null) {
      empty = false;
      visitor.handleBadSector(file.id(), failure);
    }
  }

  private void scanRecords() throws IOException {
    boolean sealed = syncedOffset == Long.MAX_VALUE;
    long offset = 0;
    while (true) {
      RecordHeader header = readHeader(offset);
      if (header != null) {
        syncedOffset = Math.max(syncedOffset, header.syncedOffset());
        if (header.isEndMarker()) {
          visitor.visitEndMarker(file.id());
          break;
        }
        if (visitRecord(offset, header.length())) {
          offset += RecordHeader.BYTES + (long) header.length();
          continue;
        }
      }
      LocatedHeader next = findHeader(file, reader::readBytes, fileSize, offset + 1);
      if (!wasSynced(offset, next) && !mayHaveReplacedSector(offset, header != null)) {
        // A power loss can take the end marker, and an earlier bad sector hides no later record.
        if (!reader.hasBadPageFrom(offset)) {
          visitor.visitEndMarker(file.id());
        }
        break;
      }
      empty = false;
      long damageEnd = next == null ? Math.max(fileSize, offset) : next.offset();
      visitor.handleDamage(new RecordLog.Damage(file.id(), offset, damageEnd - offset));
      if (next == null) {
        return;
      }
      offset = damageEnd;
    }
    if (!sealed) {
      sealFile(offset);
    }
  }

  private boolean visitRecord(long offset, int length) throws IOException {
    ByteSlice payload =
        offset + RecordHeader.BYTES + length <= fileSize
            ? file.verifyPayload(offset, reader.readBytes(offset, RecordHeader.BYTES + length))
            : null;
    if (payload == null) {
      return false;
    }
    empty = false;
    visitor.visitRecord(new RecordLocation(file.id(), offset, length), payload);
    return true;
  }

  /** Searches the headers from {@code next} on for proof that a sync covered {@code offset}. */
  private boolean wasSynced(long offset, @Nullable LocatedHeader next) throws IOException {
    LocatedHeader current = next;
    while (current != null && syncedOffset <= offset) {
      syncedOffset = Math.max(syncedOffset, current.header().syncedOffset());
      int payloadLength = Math.max(0, current.header().length());
      current =
          findHeader(
              file,
              reader::readBytes,
              fileSize,
              current.offset() + RecordHeader.BYTES + payloadLength);
    }
    return syncedOffset > offset;
  }

  /**
   * Returns whether the record at {@code offset} may be invalid because zeros have replaced a bad
   * sector, which is damage although it looks like a torn write.
   */
  private boolean mayHaveReplacedSector(long offset, boolean hasValidHeader) throws IOException {
    if (offset >= earlierBadPageEndOffset) {
      return false;
    }
    return hasValidHeader || isZeroSector(offset) || isZeroSector(offset + RecordHeader.BYTES - 1);
  }

  private boolean isZeroSector(long offset) throws IOException {
    if (offset >= fileSize) {
      return false;
    }
    long startOffset = offset - offset % SECTOR_BYTES;
    int length = (int) Math.min(SECTOR_BYTES, fileSize - startOffset);
    return reader.readBytes(startOffset, length).asByteBuffer().equals(ByteBuffer.allocate(length));
  }

  /** Makes the records before {@code endOffset} durable, and everything after it unreachable. */
  private void sealFile(long endOffset) throws IOException {
    // After a failed fdatasync, Linux keeps the pages readable but marks them clean, so only
    // writing them again gets them to the device.
    for (long offset = syncedOffset; offset < endOffset; offset += WINDOW_BYTES) {
      int length = (int) Math.min(WINDOW_BYTES, endOffset - offset);
      reader.rewriteBytes(offset, length);
    }
    // Synced records may follow a bad sector, and an end marker would cut them off.
    if (reader.getFirstFailure() == null) {
      file.syncPrefix(endOffset);
    }
    file.handle().sync();
  }

  private @Nullable RecordHeader readHeader(long offset) throws IOException {
    return offset + RecordHeader.BYTES > fileSize
        ? null
        : RecordHeader.decodeHeader(
            reader.readBytes(offset, RecordHeader.BYTES), file.salt(), offset);
  }

  /** Returns the first valid header at or after {@code startOffset}. */
  private static @Nullable LocatedHeader findHeader(
      LogFile file, ByteSource source, long fileSize, long startOffset) throws IOException {
    // Most searches end within a few bytes, so the window starts small.
    int stride = RecordHeader.BYTES;
    for (long base = startOffset; base + RecordHeader.BYTES <= fileSize; base += stride) {
      stride = Math.min(WINDOW_BYTES, stride * 8);
      int length = (int) Math.min(stride + RecordHeader.BYTES - 1, fileSize - base);
      ByteSlice window = source.readBytes(base, length);
      ByteBuffer view = window.asByteBuffer();
      for (int index = 0; index + RecordHeader.BYTES <= length; index++) {
        if (view.getLong(index) == file.salt()) {
          RecordHeader header =
              RecordHeader.decodeHeader(
                  window.slice(index, RecordHeader.BYTES), file.salt(), base + index);
          if (header != null) {
            return new LocatedHeader(base + index, header);
          }
        }
      }
    }
    return null;
  }
}
