package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.client.SpoolState.SyncedFile;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.DiskReads;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.UnreadableDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A queue of entries on disk. Its memory grows with its files, not its entries. Calls block, and
 * must not be concurrent.
 */
final class SpoolLog implements Closeable {
  /** Covers an entry's header, and the end marker and the state of a file that it may begin. */
  static final int OVERHEAD_BYTES = 160;

  private static final String UNREADABLE_FILE_PREFIX = "unreadable-";
  private static final int PAGE_BYTES = 4096;

  /** The progress of one file. */
  static final class LogFile {
    final long id;
    private long endOffset;
    private long readOffset;
    private long recordCount;
    private final NavigableSet<Long> inFlightOffsets = new TreeSet<>();

    /** The complete entries from here on are kept for {@link SpoolRetention}. */
    long retainedOffset;

    /** The sites whose frames in this file are not retained, because one of them was refused. */
    final Set<Long> refusedSiteIds = new TreeSet<>();

    /** The refused frames. A site of {@link #refusedSiteIds} without any has lost this detail. */
    final IdRangeSet refusedIds = new IdRangeSet();

    /** The sites of {@link #refusedIds}. */
    final Set<Long> itemizedSiteIds = new TreeSet<>();

    private LogFile(long id) {
      this.id = id;
    }

    boolean hasRetainedEntries() {
      return retainedOffset < getCompleteOffset();
    }

    long getEndOffset() {
      return endOffset;
    }

    long getReadOffset() {
      return readOffset;
    }

    boolean isComplete() {
      return readOffset == endOffset && inFlightOffsets.isEmpty();
    }

    long getCompleteOffset() {
      return inFlightOffsets.isEmpty() ? readOffset : inFlightOffsets.first();
    }
  }

  /** A position between two entries. */
  record Position(long fileId, long offset) {
    static final Position START = new Position(0, 0);
    static final Position END = new Position(Long.MAX_VALUE, 0);

    boolean isBefore(Position other) {
      return fileId == other.fileId ? offset < other.offset : fileId < other.fileId;
    }

    Position selectEarlier(Position other) {
      return isBefore(other) ? this : other;
    }

    Position selectLater(Position other) {
      return isBefore(other) ? other : this;
    }
  }

  /**
   * An entry that was read for sending, and keeps its file until {@link #completeEntry}.
   *
   * @param resent whether it has the lost frames of an entry that is complete already
   */
  record ReadEntry(LogFile file, long offset, SpoolEntry entry, boolean resent) {}

  record LocatedEntry(RecordLocation location, SpoolEntry entry) {}

  private final Disk disk;
  private final String prefix;
  private final SpoolCodec codec;
  private final Consumer<String> lossListener;
  private final NavigableMap<Long, LogFile> filesById = new TreeMap<>();
  private final Set<Long> unreadableFileIds = new HashSet<>();
  private final RecordLog log;

  /** Recovers the files named {@code prefix}, and passes each entry to {@code entryListener}. */
  SpoolLog(
      Disk disk,
      RecordLog.Options options,
      long randomSeed,
      SpoolCodec codec,
      List<SyncedFile> syncedFiles,
      Consumer<SpoolEntry> entryListener,
      Consumer<String> lossListener)
      throws IOException {
    this.disk = disk;
    this.prefix = options.prefix();
    this.codec = codec;
    this.lossListener = lossListener;
    Map<Long, Long> completeOffsetsById =
        syncedFiles.stream()
            .filter(file -> file.prefix().equals(prefix))
            .collect(Collectors.toMap(SyncedFile::fileId, SyncedFile::completeOffset));
    RecordLog.Visitor visitor =
        new RecordLog.Visitor() {
          @Override
          public void visitRecord(RecordLocation location, ByteSlice payload) throws IOException {
            SpoolEntry entry = codec.decodeEntry(payload);
            LogFile file = addEntry(location, entry);
            if (file.endOffset <= completeOffsetsById.getOrDefault(file.id, 0L)) {
              file.readOffset = file.endOffset;
              file.recordCount = 0;
            }
            entryListener.accept(entry);
          }

          @Override
          public void handleBadSector(long fileId, UnreadableDataException failure) {
            addDamagedFile(fileId);
            reportBadSector(fileId);
          }

          @Override
          public void handleDamage(RecordLog.Damage damage) {
            addDamagedFile(damage.fileId());
            reportLoss(damage.fileId(), "damaged or truncated");
          }
        };
    log = RecordLog.openLog(disk, options, randomSeed, visitor);
    for (SyncedFile synced : syncedFiles) {
      LogFile file = filesById.get(synced.fileId());
      if (file != null && synced.prefix().equals(prefix)) {
        file.retainedOffset = Math.max(file.retainedOffset, synced.retainedOffset());
        file.refusedSiteIds.addAll(synced.refusedSiteIds());
        file.refusedIds.addRanges(synced.refusedIds());
        synced.refusedIds().forEach(range -> file.itemizedSiteIds.add(range.siteId()));
      }
    }
  }

  /** Reports those of this log's {@code expectedFiles} that recovery did not find whole. */
  void verifyFiles(List<SyncedFile> expectedFiles) {
    for (SyncedFile expected : expectedFiles) {
      if (expected.prefix().equals(prefix)
          && Math.min(expected.retainedOffset(), expected.completeOffset())
              < expected.endOffset()) {
        LogFile file = filesById.get(expected.fileId());
        if (file == null) {
          reportLoss(expected.fileId(), "missing or empty");
        } else if (file.endOffset < expected.endOffset()) {
          reportLoss(file.id, "damaged or truncated");
        }
      }
    }
  }

  boolean matchesListing(List<String> directoryListing) {
    return log.matchesListing(directoryListing);
  }

  List<SyncedFile> listSyncedFiles() {
    return filesById.values().stream()
        .map(
            file ->
                new SyncedFile(
                    prefix,
                    file.id,
                    file.endOffset,
                    file.getCompleteOffset(),
                    file.retainedOffset,
                    List.copyOf(file.refusedSiteIds),
                    file.refusedIds.listRanges()))
        .toList();
  }

  Position getEndPosition() {
    return filesById.isEmpty()
        ? Position.START
        : new Position(filesById.lastKey(), filesById.lastEntry().getValue().endOffset);
  }

  /** Returns the position before which every entry is complete. */
  Position getCompletePosition() {
    return findFirstPosition(LogFile::getCompleteOffset);
  }

  /** Returns the position before which every entry is complete, and none is retained. */
  Position getRetainedPosition() {
    return findFirstPosition(file -> Math.min(file.retainedOffset, file.getCompleteOffset()));
  }

  /** Returns the files, oldest first. */
  Collection<LogFile> listFiles() {
    return filesById.values();
  }

  boolean containsFile(LogFile file) {
    return filesById.get(file.id) == file;
  }

  long countBytes(Predicate<LogFile> filter) {
    return filesById.values().stream()
        .filter(filter)
        .mapToLong(file -> file.endOffset + OVERHEAD_BYTES)
        .sum();
  }

  long getByteCount() {
    return countBytes(file -> true);
  }

  long getRecordCount() {
    return filesById.values().stream().mapToLong(file -> file.recordCount).sum();
  }

  /** Appends and syncs {@code entries}, whose encodings are {@code payloads}. */
  void appendEntries(List<SpoolEntry> entries, List<ByteSlice> payloads) throws IOException {
    List<RecordLocation> locations =
        log.appendRecords(payloads.stream().map(payload -> new ByteSlice[] {payload}).toList());
    log.sync();
    for (int index = 0; index < entries.size(); index++) {
      addEntry(locations.get(index), entries.get(index));
    }
  }

  /** Appends and syncs acknowledged entries, before this process has appended any other kind. */
  void appendCompleteEntries(List<SpoolEntry> entries) throws IOException {
    long firstFileId = log.getActiveFileId();
    appendEntries(entries, entries.stream().map(codec::encodeEntry).toList());
    for (LogFile file : filesById.tailMap(firstFileId).values()) {
      file.readOffset = file.endOffset;
      file.recordCount = 0;
    }
  }

  /** Ends the active file, and returns an id above those of all files with entries. */
  long sealFiles() throws IOException {
    log.startNewFile();
    return log.getActiveFileId();
  }

  /** Returns the oldest unread entry of the files below {@code endFileId}, or null. */
  @Nullable ReadEntry readNextEntry(long endFileId) throws IOException {
    for (LogFile file : filesById.headMap(endFileId).values()) {
      LocatedEntry next = findEntry(file, file.readOffset);
      if (next != null) {
        file.readOffset = next.location().getEndOffset();
        file.inFlightOffsets.add(next.location().offset());
        return new ReadEntry(file, next.location().offset(), next.entry(), /* resent= */ false);
      }
      file.readOffset = file.endOffset;
    }
    return null;
  }

  /** Passes the file's entries from {@code startOffset} on to {@code visitor}, read or not. */
  void visitEntries(LogFile file, long startOffset, Consumer<SpoolEntry> visitor)
      throws IOException {
    for (LocatedEntry next = findEntry(file, startOffset);
        next != null;
        next = findEntry(file, next.location().getEndOffset())) {
      visitor.accept(next.entry());
    }
  }

  static void completeEntry(ReadEntry read) {
    read.file().inFlightOffsets.remove(read.offset());
    read.file().recordCount -= read.entry().getRecordCount();
  }

  /**
   * Forgets the complete files that pass {@code filter}, and returns their ids for {@link
   * #deleteFiles}. The active file stays while it has fewer than {@code retainedBytes}.
   */
  List<Long> takeCompleteFiles(long retainedBytes, Predicate<LogFile> filter) {
    List<Long> fileIds = new ArrayList<>();
    for (LogFile file : filesById.values()) {
      boolean retained = file.id == log.getActiveFileId() && file.endOffset < retainedBytes;
      if (file.isComplete() && !retained && filter.test(file)) {
        fileIds.add(file.id);
      }
    }
    fileIds.forEach(filesById::remove);
    return fileIds;
  }

  /** Like {@link #takeCompleteFiles}, for all files below {@code endFileId}. */
  List<Long> takeFilesBelow(long endFileId) {
    List<Long> fileIds = List.copyOf(filesById.headMap(endFileId).keySet());
    fileIds.forEach(filesById::remove);
    return fileIds;
  }

  void deleteFiles(List<Long> fileIds) throws IOException {
    for (long fileId : fileIds) {
      if (fileId == log.getActiveFileId()) {
        log.startNewFile();
      }
      if (unreadableFileIds.remove(fileId)) {
        for (String name : disk.listFiles()) {
          if (name.matches(prefix + "-v\\d+-0*" + fileId + "-.*")) {
            disk.renameFile(name, UNREADABLE_FILE_PREFIX + name);
          }
        }
      }
      log.deleteFile(fileId);
    }
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private Position findFirstPosition(ToLongFunction<LogFile> getOffset) {
    return filesById.values().stream()
        .filter(file -> getOffset.applyAsLong(file) < file.endOffset)
        .findFirst()
        .map(file -> new Position(file.id, getOffset.applyAsLong(file)))
        .orElse(Position.END);
  }

  /** A damaged file retains nothing, because each start would report it again. */
  private void addDamagedFile(long fileId) {
    filesById.computeIfAbsent(fileId, LogFile::new).retainedOffset = Long.MAX_VALUE;
  }

  private LogFile addEntry(RecordLocation location, SpoolEntry entry) {
    LogFile file = filesById.computeIfAbsent(location.fileId(), LogFile::new);
    file.endOffset = location.getEndOffset();
    file.recordCount += entry.getRecordCount();
    return file;
  }

  /** As {@link #findIntactEntry}, and skips the pages that have a bad sector. */
  @Nullable LocatedEntry findEntry(LogFile file, long startOffset) throws IOException {
    for (long offset = startOffset;
        offset < file.endOffset;
        offset += PAGE_BYTES - offset % PAGE_BYTES) {
      long searchOffset = offset;
      try {
        return DiskReads.readOrReportBadSector(
                disk, () -> Optional.ofNullable(findIntactEntry(file, searchOffset)))
            .orElse(null);
      } catch (CorruptDataException badSector) {
        reportBadSector(file.id);
      }
    }
    return null;
  }

  private void reportBadSector(long fileId) {
    unreadableFileIds.add(fileId);
    reportLoss(fileId, "partly unreadable, and is kept with the prefix " + UNREADABLE_FILE_PREFIX);
  }

  /** Returns the first intact entry from {@code startOffset} on, and reports any before it. */
  private @Nullable LocatedEntry findIntactEntry(LogFile file, long startOffset)
      throws IOException {
    for (long offset = startOffset; offset < file.endOffset; ) {
      RecordLocation location = log.findRecord(file.id, offset);
      if (location == null || location.offset() != offset) {
        reportLoss(file.id, "damaged or truncated");
      }
      if (location == null || location.offset() >= file.endOffset) {
        break;
      }
      try {
        return new LocatedEntry(location, codec.decodeEntry(log.readRecord(location)));
      } catch (CorruptDataException damaged) {
        reportLoss(file.id, "damaged or truncated");
        // A file that was truncated while open may have later entries inside this one's range.
        offset = location.offset() + 1;
      }
    }
    return null;
  }

  private void reportLoss(long fileId, String condition) {
    lossListener.accept(
        "%s file %d is %s; unacknowledged or unpublished records in it may be lost"
            .formatted(prefix, fileId, condition));
  }
}
