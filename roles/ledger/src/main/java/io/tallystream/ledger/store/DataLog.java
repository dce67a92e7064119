package io.tallystream.ledger.store;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.DeletedRecordException;
import io.tallystream.runtime.log.DiskReads;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Bulk records that are found only through references in an {@link IndexLog}, so opening it reads
 * nothing. A record must be synced before its reference is stored. Thread-safe.
 */
public final class DataLog implements Closeable {
  /** Records that are at most this far apart are verified with one read. */
  private static final int MAX_GAP_BYTES = 16 << 10;

  private static final int MAX_VERIFIED_SPAN_BYTES = 256 << 10;

  private final Disk disk;
  private final RecordLog log;

  public DataLog(StoreContext context, String prefix, int maxRecycledFiles) throws IOException {
    RecordLog.Options options =
        new RecordLog.Options(prefix, context.fileBytes(), maxRecycledFiles);
    disk = context.disk();
    log = RecordLog.openWithoutScan(disk, options, context.randomSeed());
  }

  public RecordReference appendBytes(ByteSlice bytes) throws IOException {
    return appendRows(new PackedRows(0, bytes));
  }

  public RecordReference appendRows(PackedRows rows) throws IOException {
    return appendAll(List.of(rows)).get(0);
  }

  /**
   * Appends {@code records} with one write per file, and returns their references in the same
   * order. An empty record is not stored, and has the default reference.
   */
  public List<RecordReference> appendAll(List<PackedRows> records) throws IOException {
    List<ByteSlice[]> payloads = new ArrayList<>();
    for (PackedRows rows : records) {
      if (rows.bytes().length() > 0) {
        payloads.add(new ByteSlice[] {rows.bytes()});
      }
    }
    Iterator<RecordLocation> locations =
        payloads.isEmpty() ? Collections.emptyIterator() : log.appendRecords(payloads).iterator();
    List<RecordReference> references = new ArrayList<>(records.size());
    for (PackedRows rows : records) {
      references.add(
          rows.bytes().length() == 0
              ? RecordReference.getDefaultInstance()
              : createReference(locations.next(), rows.rowCount()));
    }
    return references;
  }

  private static RecordReference createReference(RecordLocation location, int rowCount) {
    return RecordReference.newBuilder()
        .setFileId(location.fileId())
        .setOffset(location.offset())
        .setLength(location.length())
        .setRowCount(rowCount)
        .build();
  }

  public void setMaxFileBytes(long byteCount) {
    log.setMaxFileBytes(byteCount);
  }

  public void sync() throws IOException {
    log.sync();
  }

  /** Throws {@link CorruptDataException} if the record is damaged or its file is gone. */
  public ByteSlice readBytes(RecordReference reference) throws IOException {
    if (reference.getLength() == 0) {
      return ByteSlice.EMPTY;
    }
    return runRead(() -> log.readRecord(toLocation(reference)));
  }

  /**
   * Reads synced records from the device, not the page cache, and throws like {@link #readBytes}.
   */
  public void verifyRecords(List<RecordReference> references) throws IOException {
    List<RecordLocation> locations =
        references.stream()
            .filter(reference -> reference.getLength() > 0)
            .map(DataLog::toLocation)
            .sorted(
                Comparator.comparingLong(RecordLocation::fileId)
                    .thenComparingLong(RecordLocation::offset))
            .toList();
    int start = 0;
    for (int end = 1; end <= locations.size(); end++) {
      RecordLocation first = locations.get(start);
      if (end == locations.size()
          || locations.get(end).fileId() != first.fileId()
          || locations.get(end).offset() - locations.get(end - 1).getEndOffset() > MAX_GAP_BYTES
          || locations.get(end).getEndOffset() - first.offset() > MAX_VERIFIED_SPAN_BYTES) {
        List<RecordLocation> span = locations.subList(start, end);
        runRead(
            () -> {
              log.verifyRecords(span);
              return span;
            });
        start = end;
      }
    }
  }

  private <T> T runRead(DiskReads.Read<T> read) throws IOException {
    try {
      return DiskReads.readOrReportBadSector(disk, read);
    } catch (DeletedRecordException exception) {
      throw new CorruptDataException("missing file: " + exception.getMessage());
    }
  }

  private static RecordLocation toLocation(RecordReference reference) {
    return new RecordLocation(reference.getFileId(), reference.getOffset(), reference.getLength());
  }

  public PackedRows readRows(RecordReference reference) throws IOException {
    return new PackedRows(reference.getRowCount(), readBytes(reference));
  }

  /** Call it before the first append, since the id of a lost last file is used again. */
  public void checkFilesExist(List<RecordReference> references) throws CorruptDataException {
    checkFileIdsExist(references.stream().map(RecordReference::getFileId).toList());
  }

  /** See {@link #checkFilesExist}. */
  public void checkFileIdsExist(List<Long> expectedIds) throws CorruptDataException {
    List<Long> fileIds = listFileIds();
    for (long fileId : expectedIds) {
      if (Collections.binarySearch(fileIds, fileId) < 0 || fileId == getActiveFileId()) {
        throw new CorruptDataException("fileId=%d is missing".formatted(fileId));
      }
    }
  }

  public long getActiveFileId() {
    return log.getActiveFileId();
  }

  public List<Long> listFileIds() {
    return log.listFileIds();
  }

  public void deleteFile(long fileId) throws IOException {
    log.deleteFile(fileId);
  }

  /** Deletes the files below {@code firstFileId}, except the active one. */
  public void deleteFilesBefore(long firstFileId) throws IOException {
    for (long fileId : listFileIds()) {
      if (fileId < Math.min(firstFileId, getActiveFileId())) {
        log.deleteFile(fileId);
      }
    }
  }

  public void deleteRecycledFiles() throws IOException {
    log.deleteRecycledFiles();
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
