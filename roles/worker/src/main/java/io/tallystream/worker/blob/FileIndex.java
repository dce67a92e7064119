package io.tallystream.worker.blob;

import io.tallystream.runtime.log.RecordLocation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Tracks which live records each file of a log holds. The last file receives the appends. */
public final class FileIndex {
  private static final class FileUsage {
    final Set<StoredBlob> liveRecords = new LinkedHashSet<>();
    long liveBytes;
    long writtenBytes;
    int unreleasedCount;
    boolean summarized;

    /** Whether a bad sector may hide records, so that every start must scan the file again. */
    boolean pinned;
  }

  private final NavigableMap<Long, FileUsage> filesById = new TreeMap<>();

  void addFile(long fileId) {
    filesById.computeIfAbsent(fileId, id -> new FileUsage());
  }

  void pinFile(long fileId) {
    filesById.computeIfAbsent(fileId, id -> new FileUsage()).pinned = true;
  }

  /** Notes that a copy of {@code record} was synced at {@code location}, and makes it current. */
  void addCopy(StoredBlob record, RecordLocation location) {
    FileUsage file = filesById.computeIfAbsent(location.fileId(), id -> new FileUsage());
    file.writtenBytes += record.getStoredBytes();
    if (!record.deleted) {
      removeCurrentCopy(record);
      record.location = location;
      file.liveRecords.add(record);
      file.unreleasedCount += record.released ? 0 : 1;
      file.liveBytes += record.getStoredBytes();
    }
  }

  void removeRecord(StoredBlob record) {
    removeCurrentCopy(record);
    record.location = null;
  }

  void releaseRecord(StoredBlob record) {
    RecordLocation location = record.location;
    if (location != null && !record.released) {
      Objects.requireNonNull(filesById.get(location.fileId())).unreleasedCount--;
    }
    record.released = true;
  }

  /** Returns the latest {@code maxCount} files that hold an unreleased record. */
  List<Long> listUnreleasedFileIds(int maxCount) {
    return filesById.descendingMap().entrySet().stream()
        .filter(entry -> entry.getValue().unreleasedCount > 0)
        .map(Map.Entry::getKey)
        .limit(maxCount)
        .toList();
  }

  /** Forgets and returns the first finished file that has no live record and is not required. */
  OptionalLong removeEmptyFile(LongPredicate isRequired) {
    for (Map.Entry<Long, FileUsage> entry : getSealedFiles().entrySet()) {
      if (entry.getValue().liveRecords.isEmpty()
          && !entry.getValue().pinned
          && !isRequired.test(entry.getKey())) {
        long fileId = entry.getKey();
        filesById.remove(fileId);
        return OptionalLong.of(fileId);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the bytes of deleted records that live records in the same file keep on disk. */
  public long getPinnedBytes() {
    return getSealedFiles().values().stream()
        .filter(file -> !file.liveRecords.isEmpty())
        .mapToLong(file -> file.writtenBytes - file.liveBytes)
        .sum();
  }

  /** Returns the live records of the file with the least live share, if that is at most 3/4. */
  public List<StoredBlob> listSparsestFileRecords() {
    Set<StoredBlob> sparsest = Set.of();
    double leastShare = 0.75;
    for (FileUsage file : getSealedFiles().values()) {
      double liveShare = (double) file.liveBytes / file.writtenBytes;
      if (!file.liveRecords.isEmpty()
          && liveShare <= leastShare
          && file.liveRecords.stream().noneMatch(record -> record.readFailed)) {
        leastShare = liveShare;
        sparsest = file.liveRecords;
      }
    }
    return List.copyOf(sparsest);
  }

  void markSummarized(long fileId, long writtenBytes) {
    FileUsage file = filesById.computeIfAbsent(fileId, id -> new FileUsage());
    file.writtenBytes = writtenBytes;
    file.summarized = true;
  }

  /** Returns, by file id, the summaries of the finished files that were not summarized before. */
  Map<Long, FileSummary> takeNewSummaries() {
    Map<Long, FileSummary> summaries = new TreeMap<>();
    getSealedFiles()
        .forEach(
            (fileId, file) -> {
              if (!file.summarized && !file.pinned && !file.liveRecords.isEmpty()) {
                file.summarized = true;
                summaries.put(fileId, summarizeFile(file));
              }
            });
    return summaries;
  }

  /** Makes the summary of {@code fileId} due again, so that a start omits its deleted records. */
  void invalidateSummary(long fileId) {
    FileUsage file = filesById.get(fileId);
    if (file != null) {
      file.summarized = false;
    }
  }

  public List<Long> listFileIds() {
    return List.copyOf(filesById.keySet());
  }

  public List<StoredBlob> listRecords(long fileId) {
    FileUsage file = filesById.get(fileId);
    return file == null ? List.of() : List.copyOf(file.liveRecords);
  }

  private static FileSummary summarizeFile(FileUsage file) {
    return new FileSummary(
        file.writtenBytes,
        file.liveRecords.stream()
            .map(
                record ->
                    new FileSummary.Entry(record.key, Objects.requireNonNull(record.location)))
            .toList());
  }

  private Map<Long, FileUsage> getSealedFiles() {
    return filesById.headMap(filesById.lastKey());
  }

  private void removeCurrentCopy(StoredBlob record) {
    RecordLocation location = record.location;
    if (location != null) {
      FileUsage file = Objects.requireNonNull(filesById.get(location.fileId()));
      file.liveRecords.remove(record);
      file.unreleasedCount -= record.released ? 0 : 1;
      file.liveBytes -= record.getStoredBytes();
    }
  }
}
