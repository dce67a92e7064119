package io.tallystream.ledger.store;

import com.google.protobuf.MessageLite;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.ReserveFile;
import io.tallystream.runtime.log.UnreadableDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Persists an in-memory index as one image followed by changes. Not thread-safe.
 *
 * <p>Record layout: the number of records since the image (varint; 0 for an image), then a protobuf
 * message. An image starts a new file, and the changes that follow it are in the same file.
 */
public final class IndexLog implements Closeable {
  private final RecordLog log;
  private final long minRewriteBytes;
  private final List<ByteSlice> recoveredRecords = new ArrayList<>();
  private boolean damaged;
  private long changeCount;
  private long changeBytes;
  private long imageBytes;

  /** Recovers the log. The caller must call {@link #writeImage} before it writes a change. */
  public IndexLog(StoreContext context, String prefix) throws IOException {
    ReserveFile.deleteIfDiskIsFull(context.disk());
    minRewriteBytes = context.fileBytes() / 4;
    RecordLog.Visitor visitor =
        new RecordLog.Visitor() {
          @Override
          public void visitRecord(RecordLocation location, ByteSlice payload) {
            ByteReader input = new ByteReader(payload);
            long recordNumber = input.readVarLong();
            if (recordNumber == 0) {
              recoveredRecords.clear();
              damaged = false;
            }
            damaged |= recordNumber != recoveredRecords.size();
            recoveredRecords.add(input.readSlice(input.getRemaining()));
          }

          @Override
          public void handleDamage(RecordLog.Damage damage) {
            damaged = true;
          }

          @Override
          public void handleBadSector(long fileId, UnreadableDataException failure) {
            damaged = true;
          }
        };
    RecordLog.Options options = new RecordLog.Options(prefix, Long.MAX_VALUE, 0);
    log = RecordLog.openLog(context.disk(), options, context.randomSeed(), visitor);
  }

  /** Returns the recovered image followed by its changes, or nothing if the log is new. */
  public List<ByteSlice> takeRecoveredRecords() throws CorruptDataException {
    if (damaged) {
      throw new CorruptDataException("the index has lost synced records");
    }
    List<ByteSlice> records = List.copyOf(recoveredRecords);
    recoveredRecords.clear();
    return records;
  }

  /** Durably replaces the content with {@code image}. */
  public void writeImage(MessageLite image) throws IOException {
    log.startNewFile();
    imageBytes = writeRecord(0, image);
    changeCount = 0;
    changeBytes = 0;
    for (long fileId : log.listFileIds()) {
      if (fileId != log.getActiveFileId()) {
        log.deleteFile(fileId);
      }
    }
  }

  /** Durably appends {@code change}. */
  public void writeChange(MessageLite change) throws IOException {
    changeBytes += writeRecord(++changeCount, change);
  }

  /** Writes a new image once the changes are large enough to repay it. */
  public void compactIfDue(Supplier<MessageLite> imageSupplier) throws IOException {
    if (isImageDue(0)) {
      writeImage(imageSupplier.get());
    }
  }

  /**
   * Returns whether the changes are large enough to repay a new image.
   *
   * @param referencedBytes the size of the part of the last image that is stored elsewhere
   */
  public boolean isImageDue(long referencedBytes) {
    return changeBytes > Math.max(minRewriteBytes, 2 * (imageBytes + referencedBytes));
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private int writeRecord(long recordNumber, MessageLite message) throws IOException {
    ByteWriter header = new ByteWriter(10);
    header.writeVarLong(recordNumber);
    int length = log.appendRecord(header.asSlice(), ByteSlice.wrap(message.toByteArray())).length();
    log.sync();
    return length;
  }
}
