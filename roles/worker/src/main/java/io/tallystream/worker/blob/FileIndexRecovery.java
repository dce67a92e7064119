package io.tallystream.worker.blob;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.LogEnd;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.UnreadableDataException;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills a {@link FileIndex} from a log's summaries, and from the files that have none. */
final class FileIndexRecovery implements RecordLog.Visitor {
  /** Marks a file with a bad sector whose known records have been repaired. */
  static final String REPAIRED_SUFFIX = "-repaired";

  /** Marks a file with a bad sector that holds no record's only copy. */
  static final String REDUNDANT_SUFFIX = "-redundant";

  private static final Logger LOGGER = LoggerFactory.getLogger(FileIndexRecovery.class);

  private final Disk disk;
  private final String logName;
  private final int keyBytes;
  private final FileIndex files;
  private final Metric damageCount;
  private final Metric summaryCount;
  private final Set<String> usedSummaryNames = new TreeSet<>();
  private final Set<Long> badSectorFileIds = new TreeSet<>();
  private final Set<Long> damagedFileIds = new TreeSet<>();
  private @Nullable String scanError;
  private @Nullable RecordLocation lastScannedLocation;

  FileIndexRecovery(
      WorkerContext context, String logName, int keyBytes, FileIndex files, Metric damageCount) {
    this.logName = logName;
    this.keyBytes = keyBytes;
    this.files = files;
    this.damageCount = damageCount;
    disk = context.environment().getDisk();
    summaryCount =
        context.getMetric(
            logName + "_log_summaries_loaded_total", "Files recovered without reading them.");
  }

  @Override
  public boolean skipFile(long fileId) throws IOException {
    String name = FileSummary.getNamePrefix(logName) + fileId;
    Optional<ByteSlice> encoded;
    try {
      encoded = AtomicFiles.readFile(disk, name);
    } catch (CorruptDataException | UnreadableDataException unusable) {
      return false;
    }
    if (encoded.isEmpty()) {
      return false;
    }
    FileSummary summary = FileSummary.decodeSummary(encoded.get(), fileId, keyBytes);
    summary.entries().forEach(entry -> addRecord(entry.key(), entry.location()));
    files.markSummarized(fileId, summary.writtenBytes());
    usedSummaryNames.add(name);
    summaryCount.increment();
    return true;
  }

  @Override
  public void visitRecord(RecordLocation location, ByteSlice content) {
    addRecord(content.slice(0, keyBytes), location);
    lastScannedLocation = location;
  }

  @Override
  public void handleDamage(RecordLog.Damage damage) {
    damageCount.increment();
    damagedFileIds.add(damage.fileId());
    LOGGER.warn("The {} log lost {}; repair will restore it", logName, damage);
  }

  @Override
  public void handleBadSector(long fileId, UnreadableDataException failure) {
    LOGGER.warn("The {} log has a bad sector: {}", logName, failure.getMessage());
    files.pinFile(fileId);
    damagedFileIds.remove(fileId);
    scanError = failure.getMessage();
    badSectorFileIds.add(fileId);
    usedSummaryNames.add(getMarkerName(fileId, REPAIRED_SUFFIX));
    usedSummaryNames.add(getMarkerName(fileId, REDUNDANT_SUFFIX));
  }

  /** Returns the markers with {@code suffix} that the files with a bad sector lack. */
  Set<String> listMissingMarkers(String suffix) throws IOException {
    Set<String> names = new TreeSet<>();
    badSectorFileIds.forEach(fileId -> names.add(getMarkerName(fileId, suffix)));
    disk.listFiles().forEach(names::remove);
    return names;
  }

  /** Returns the offset 0 if the file has no intact record. */
  LogEnd getEndOfLastFile(long lastFileId) {
    return lastScannedLocation != null && lastScannedLocation.fileId() == lastFileId
        ? toLogEnd(lastScannedLocation)
        : LogEnd.newBuilder().setFileId(lastFileId).build();
  }

  static LogEnd toLogEnd(RecordLocation location) {
    return LogEnd.newBuilder()
        .setFileId(location.fileId())
        .setOffset(location.offset() + location.length())
        .build();
  }

  /** Omits the files with a bad sector, whose records a later start may read. */
  boolean hasDamagedFile() {
    return !damagedFileIds.isEmpty();
  }

  Optional<String> findScanError() {
    return Optional.ofNullable(scanError);
  }

  /** Durably deletes the summaries that are damaged or describe no finished file. */
  void deleteUnusedSummaries() throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith(FileSummary.getNamePrefix(logName)) && !usedSummaryNames.contains(name)) {
        disk.deleteFile(name);
        disk.syncDirectory();
      }
    }
  }

  private String getMarkerName(long fileId, String suffix) {
    return FileSummary.getNamePrefix(logName) + fileId + suffix;
  }

  private void addRecord(ByteSlice key, RecordLocation location) {
    files.addCopy(
        new StoredBlob(ByteSlice.wrap(key.toByteArray()), location.length() - keyBytes), location);
  }
}
