package io.tallystream.worker.blob;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.LogEnd;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Individually deletable records on a {@link RecordLog}, written by group commit. A file is deleted
 * once it has no live record; until then, a deleted record reappears at recovery. A failed write or
 * sync halts the node. Only {@link #readPayload} may be called off the main event loop.
 */
public final class BlobStore {
  /** The index that a store's owner keeps. */
  public interface Owner {
    /** Receives each intact record at recovery, in append order. A key may occur repeatedly. */
    void recoverRecord(StoredBlob record);

    /** Throws if a payload that was read is damaged despite the log's checksum. Any thread. */
    default void checkPayload(ByteSlice payload) throws CorruptDataException {}

    /** Reports a live record that is damaged. The owner deletes it. */
    void handleDamage(StoredBlob record);

    /** Returns whether the next start must find a damaged record again, so summaries must stay. */
    default boolean hasPendingDamage() {
      return false;
    }

    /**
     * Reports a change of {@link StoredBlob#readFailed}. While that is set, the owner keeps the
     * record but does not list it, and may replace it with {@link BlobStore#rewriteRecord}.
     */
    void updateReadability(StoredBlob record);
  }

  private record Write(StoredBlob record, ByteSlice payload) {}

  /** The writes that one sync covers, and the actions that wait for it. */
  private static final class WriteGroup {
    final List<Write> writes = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();
    long byteCount;
    long startMillis;

    boolean isEmpty() {
      return byteCount == 0;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);

  /** What a queued write or callback counts as on top of its payload, so that both are bounded. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** The limit on recycled files, which also never exceed the log's earlier peak size. */
  private static final int MAX_RECYCLED_FILES = 32;

  /** The pause between file deletions, which hold up appends while they run. */
  private static final long DELETION_INTERVAL_MILLIS = 10;

  private static final long END_MARKER_DELAY_MILLIS = 400;

  /** A read takes at least a page of the disk. */
  private static final int MIN_READ_BYTES = 4096;

  /** Keeps the stored {@link LogEnd} within one page, so that writing it needs no free space. */
  private static final int MAX_REQUIRED_FILE_COUNT = 768;

  private final WorkerContext context;
  private final String name;
  private final long syncDelayMillis;
  private final Owner owner;
  private final Disk disk;
  private final RecordLog log;
  private final TaskExecutor writeExecutor;
  private final FileIndex files = new FileIndex();
  private final PendingReads reads = new PendingReads();

  /** The error of each record whose last read failed. The next one to be retried is first. */
  private final Map<StoredBlob, String> readErrors = new LinkedHashMap<>();

  private final Optional<String> scanError;
  private final boolean recoveredDamagedFile;
  private final LogEnd recoveredEnd;
  private final Set<String> missingMarkerNames;

  private final Set<String> missingRedundancyMarkerNames;
  private final Metric readErrorCount;
  private final Metric damageCount;
  private final Metric syncCount;
  private final Metric writtenBytes;
  private final Metric deletedFileCount;
  private WriteGroup openGroup = new WriteGroup();
  private WriteGroup syncingGroup = new WriteGroup();

  /** Present while the open group waits for more appends. */
  private EventLoop.@Nullable Timer syncTimer;

  /** When the last group's end marker is to be synced, unless another group follows. */
  private long endMarkerDueMillis = Long.MAX_VALUE;

  private boolean deletingFile;
  private long liveBytes;
  private LogEnd syncedEnd;
  private LongPredicate isFileRequired = fileId -> false;
  private long liveCount;
  private long releasedBytes;
  private long nextOrdinal;

  /** Recovers the log {@code name}, whose keys have {@code keyBytes} bytes. */
  public BlobStore(
      WorkerContext context, String name, int keyBytes, long syncDelayMillis, Owner owner)
      throws IOException {
    this.context = context;
    this.name = name;
    this.syncDelayMillis = syncDelayMillis;
    this.owner = owner;
    damageCount =
        context.getMetric(
            name + "_log_damage_total",
            "Damaged records or ranges found on disk, except in the last write before a crash.");
    readErrorCount =
        context.getMetric(
            name + "_log_read_errors_total", "Records that an I/O error made unreadable.");
    syncCount = context.getMetric(name + "_log_syncs_total", "Group commits of the log.");
    writtenBytes = context.getMetric(name + "_log_written_bytes_total", "Bytes appended.");
    deletedFileCount = context.getMetric(name + "_log_deleted_files_total", "Log files deleted.");
    NodeEnvironment environment = context.environment();
    disk = environment.getDisk();
    writeExecutor = environment.createSerialExecutor(name + "-log");
    long fileBytes = context.getScaledSetting(StorageSettings.LOG_FILE_BYTES);
    FileIndexRecovery recovery = new FileIndexRecovery(context, name, keyBytes, files, damageCount);
    log =
        RecordLog.openLog(
            disk,
            new RecordLog.Options(name, fileBytes, MAX_RECYCLED_FILES, /* uncached= */ true),
            environment.getRandom().nextLong(),
            recovery);
    recovery.deleteUnusedSummaries();
    scanError = recovery.findScanError();
    recoveredDamagedFile = recovery.hasDamagedFile();
    recoveredEnd = recovery.getEndOfLastFile(log.getActiveFileId() - 1);
    syncedEnd = recoveredEnd;
    missingMarkerNames = recovery.listMissingMarkers(FileIndexRecovery.REPAIRED_SUFFIX);
    missingRedundancyMarkerNames = recovery.listMissingMarkers(FileIndexRecovery.REDUNDANT_SUFFIX);
    log.listFileIds().forEach(files::addFile);
  }

  /** Passes the recovered records to the owner. Called once, before any other method. */
  public void replayRecords() {
    for (long fileId : files.listFileIds()) {
      for (StoredBlob record : files.listRecords(fileId)) {
        addLiveRecord(record);
        owner.recoverRecord(record);
      }
    }
  }

  public String getName() {
    return name;
  }

  public FileIndex getFiles() {
    return files;
  }

  /** Returns the error that kept the recovery from reading a whole file, if any did. */
  public Optional<String> findScanError() {
    return scanError;
  }

  /** Returns whether the recovery found synced records destroyed, and not merely unreadable. */
  public boolean hasRecoveredDamagedFile() {
    return recoveredDamagedFile;
  }

  /** Returns the end of the last synced record, and the files with unreleased records. */
  public LogEnd getSyncedEnd() {
    return syncedEnd.toBuilder()
        .addAllRequiredFileIds(files.listUnreleasedFileIds(MAX_REQUIRED_FILE_COUNT))
        .build();
  }

  /** Defers the deletion of each file whose id passes {@code isRequired}. */
  public void retainFiles(LongPredicate isRequired) {
    isFileRequired = isRequired;
  }

  /**
   * Returns whether this start found no file, lacks a file that {@code expectedEnd} requires, or
   * found a readable log that ends before it. A log never deletes its last file. Call it before the
   * first append.
   */
  public boolean isIncomplete(LogEnd expectedEnd) {
    return recoveredEnd.getFileId() < Math.max(RecordLog.FIRST_FILE_ID, expectedEnd.getFileId())
        || !Set.copyOf(files.listFileIds()).containsAll(expectedEnd.getRequiredFileIdsList())
        || (recoveredEnd.getFileId() == expectedEnd.getFileId()
            && recoveredEnd.getOffset() < expectedEnd.getOffset()
            && scanError.isEmpty());
  }

  /** Returns whether a bad sector may hide records that repair has not replaced. */
  public boolean hasIncompleteScan() {
    return !missingMarkerNames.isEmpty();
  }

  /** Stores that repair is complete. The files with bad sectors stay, and each start reads them. */
  public void markScanRepaired() {
    writeMarkers(missingMarkerNames);
  }

  /** Returns whether the recovery met bad sectors, none of which hides a record's only copy. */
  public boolean hasOnlyRedundantBadSectors() {
    return scanError.isPresent() && missingRedundancyMarkerNames.isEmpty();
  }

  public void markBadSectorsRedundant() {
    writeMarkers(missingRedundancyMarkerNames);
  }

  private void writeMarkers(Set<String> missingNames) {
    missingNames.forEach(markerName -> writeFile(markerName, () -> ByteSlice.EMPTY));
    missingNames.clear();
  }

  /** Returns the error of an unreleased record that is unreadable, or else the scan's. */
  public Optional<String> findReadError() {
    return readErrors.entrySet().stream()
        .filter(entry -> !entry.getKey().released)
        .map(Map.Entry::getValue)
        .findFirst()
        .or(this::findScanError);
  }

  /** Returns about {@code maxBytes} of the records whose last read failed, in rotation. */
  public List<StoredBlob> selectRecordsToRetry(long maxBytes) {
    List<StoredBlob> records = new ArrayList<>();
    long byteCount = 0;
    for (StoredBlob record : readErrors.keySet()) {
      records.add(record);
      byteCount += Math.max(MIN_READ_BYTES, record.getStoredBytes());
      if (byteCount >= maxBytes) {
        break;
      }
    }
    records.forEach(record -> readErrors.put(record, readErrors.remove(record)));
    return records;
  }

  public long getReleasedBytes() {
    return releasedBytes;
  }

  /** Returns the bytes of the records that are neither deleted nor released. */
  public long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the number of records that are neither deleted nor released. */
  public long getLiveCount() {
    return liveCount;
  }

  /** Returns a running total of the bytes that were appended and synced. */
  public long getWrittenBytes() {
    return writtenBytes.value().get();
  }

  public long getUnsyncedBytes() {
    return openGroup.byteCount + syncingGroup.byteCount;
  }

  /** Returns how long the oldest unsynced write has waited, or 0. */
  public long getSyncLagMillis() {
    WriteGroup oldest = syncingGroup.isEmpty() ? openGroup : syncingGroup;
    return oldest.isEmpty() ? 0 : context.getMonotonicMillis() - oldest.startMillis;
  }

  /** Returns how long the oldest unfinished read or unsynced write has waited, or 0. */
  public long getDiskLagMillis() {
    return Math.max(getSyncLagMillis(), reads.getLagMillis(context.getMonotonicMillis()));
  }

  public StoredBlob appendRecord(ByteSlice key, ByteSlice payload) {
    StoredBlob record = new StoredBlob(key, payload.length());
    addLiveRecord(record);
    rewriteRecord(record, payload);
    return record;
  }

  /** Appends another copy of {@code record}, which replaces the current one once it is synced. */
  public void rewriteRecord(StoredBlob record, ByteSlice payload) {
    openGroup.writes.add(new Write(record, payload));
    growOpenGroup(payload.length());
  }

  /** Runs {@code callback}, in a later event, once every earlier append is synced. */
  public void runAfterSync(Runnable callback) {
    openGroup.callbacks.add(callback);
    growOpenGroup(0);
  }

  /** Returns the number of appends whose sync has not started. */
  public int getQueuedWriteCount() {
    return openGroup.writes.size();
  }

  /** Ends the sync delay of the queued appends. */
  public void syncNow() {
    if (syncTimer != null) {
      syncTimer.cancel();
      syncTimer = null;
      startSync();
    }
  }

  /** Keeps a live record readable, but counts it apart. */
  public void releaseRecord(StoredBlob record) {
    files.releaseRecord(record);
    liveCount--;
    liveBytes -= record.getStoredBytes();
    releasedBytes += record.getStoredBytes();
  }

  public void deleteRecord(StoredBlob record) {
    if (!record.deleted) {
      record.deleted = true;
      if (record.released) {
        releasedBytes -= record.getStoredBytes();
      } else {
        liveCount--;
        liveBytes -= record.getStoredBytes();
      }
      files.removeRecord(record);
      readErrors.remove(record);
    }
  }

  /** Notes that {@code record} has been read or written again. */
  public void clearReadError(StoredBlob record) {
    if (record.readFailed && !record.deleted) {
      record.readFailed = false;
      readErrors.remove(record);
      owner.updateReadability(record);
    }
  }

  /** Reads and verifies a synced record, and reports it to the owner if that fails. Blocks. */
  public ByteSlice readPayload(StoredBlob record) throws IOException {
    RecordLocation location = record.location;
    if (location == null) {
      throw new IOException("A record of the %s log is deleted or unsynced".formatted(name));
    }
    long readId = reads.startRead(context.getMonotonicMillis());
    try {
      ByteSlice content = log.readRecord(location);
      if (!content.slice(0, record.key.length()).asByteBuffer().equals(record.key.asByteBuffer())) {
        throw new CorruptDataException("%s holds another key than its summary".formatted(location));
      }
      ByteSlice payload = content.slice(record.key.length(), record.payloadLength);
      owner.checkPayload(payload);
      return payload;
    } catch (IOException failure) {
      if (!location.equals(record.location)) {
        return readPayload(record); // It was moved or deleted during the read.
      }
      context.getEventLoop().execute(() -> reportFailure(record, location, failure));
      throw failure;
    } finally {
      reads.finishRead(readId);
    }
  }

  /** Starts to delete, one at a time, the files that have no live record. */
  public void deleteEmptyFiles() {
    OptionalLong fileId =
        deletingFile ? OptionalLong.empty() : files.removeEmptyFile(isFileRequired);
    if (fileId.isEmpty()) {
      return;
    }
    deletingFile = true;
    writeExecutor.submitTask(
        () -> {
          disk.deleteFile(FileSummary.getNamePrefix(name) + fileId.getAsLong());
          log.deleteFile(fileId.getAsLong());
          return fileId;
        },
        deletedId -> {
          deletedFileCount.increment();
          context
              .getEventLoop()
              .schedule(
                  DELETION_INTERVAL_MILLIS,
                  () -> {
                    deletingFile = false;
                    deleteEmptyFiles();
                  });
        });
  }

  /** Starts {@link RecordLog#syncEndMarker} if the log has become idle. */
  public void syncEndMarkerIfIdle() {
    if (getUnsyncedBytes() == 0 && context.getMonotonicMillis() >= endMarkerDueMillis) {
      endMarkerDueMillis = Long.MAX_VALUE;
      writeExecutor.submitTask(
          () -> {
            log.syncEndMarker();
            return log;
          },
          synced -> {});
    }
  }

  /** Starts to write a {@link FileSummary} for each finished file that has none. */
  public void writeSummaries() {
    if (owner.hasPendingDamage()) {
      return;
    }
    for (Map.Entry<Long, FileSummary> summary : files.takeNewSummaries().entrySet()) {
      writeFile(
          FileSummary.getNamePrefix(name) + summary.getKey(), summary.getValue()::encodeSummary);
    }
  }

  /** Starts to replace a file beside the log, after the earlier writes. */
  public void writeFile(String fileName, Supplier<ByteSlice> content) {
    writeExecutor.submitTask(
        () -> {
          AtomicFiles.writeFile(disk, fileName, content.get());
          return fileName;
        },
        written -> {});
  }

  /** Returns the space of the recycled files to the file system, then runs {@code callback}. */
  public void deleteRecycledFiles(Runnable callback) {
    writeExecutor.submitTask(
        () -> {
          log.deleteRecycledFiles();
          return callback;
        },
        Runnable::run);
  }

  private void addLiveRecord(StoredBlob record) {
    record.ordinal = nextOrdinal++;
    liveCount++;
    liveBytes += record.getStoredBytes();
  }

  private void reportFailure(StoredBlob record, RecordLocation location, IOException failure) {
    if (!location.equals(record.location)) {
      return;
    }
    if (failure instanceof CorruptDataException) {
      damageCount.increment();
      LOGGER.warn("Dropping a record of the {} log for repair: {}", name, failure.toString());
      owner.handleDamage(record);
      // Otherwise the next start reports the repaired damage as a new loss.
      files.invalidateSummary(location.fileId());
    } else if (!record.readFailed) {
      readErrorCount.increment();
      if (readErrors.isEmpty()) {
        LOGGER.warn("Keeping an unreadable record of the {} log: {}", name, failure.toString());
      }
      record.readFailed = true;
      readErrors.put(record, String.valueOf(failure.getMessage()));
      owner.updateReadability(record);
    }
  }

  private void growOpenGroup(int payloadLength) {
    if (openGroup.isEmpty()) {
      openGroup.startMillis = context.getMonotonicMillis();
      syncTimer = context.getEventLoop().schedule(syncDelayMillis, this::syncNow);
    }
    openGroup.byteCount += ENTRY_OVERHEAD_BYTES + (long) payloadLength;
  }

  private void startSync() {
    if (openGroup.isEmpty() || syncTimer != null || !syncingGroup.isEmpty()) {
      return;
    }
    WriteGroup group = openGroup;
    syncingGroup = group;
    openGroup = new WriteGroup();
    writeExecutor.submitTask(
        () -> writeAndSync(group.writes), locations -> finishSync(group, locations));
  }

  private List<RecordLocation> writeAndSync(List<Write> writes) throws IOException {
    List<ByteSlice[]> records = new ArrayList<>(writes.size());
    for (Write write : writes) {
      records.add(new ByteSlice[] {write.record().key, write.payload()});
    }
    List<RecordLocation> locations = log.appendRecords(records);
    log.sync();
    return locations;
  }

  private void finishSync(WriteGroup group, List<RecordLocation> locations) {
    for (int index = 0; index < locations.size(); index++) {
      StoredBlob record = group.writes.get(index).record();
      files.addCopy(record, locations.get(index));
      clearReadError(record);
      writtenBytes.add(record.getStoredBytes());
    }
    if (!locations.isEmpty()) {
      syncedEnd = FileIndexRecovery.toLogEnd(locations.get(locations.size() - 1));
    }
    syncCount.increment();
    endMarkerDueMillis = context.getMonotonicMillis() + END_MARKER_DELAY_MILLIS;
    syncingGroup = new WriteGroup();
    startSync();
    group.callbacks.forEach(Runnable::run);
  }
}
