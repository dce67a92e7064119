package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The background work of a {@link BlobStore}. Compaction moves long-lived records out of mostly
 * deleted files, and the scrub rereads records so that damage is repaired before it is needed.
 */
public final class LogMaintainer {
  /** Compaction starts when pinned bytes exceed the live bytes plus this many files. */
  private static final int TOLERATED_FILE_COUNT = 2;

  // Recovery does not read summarized files, so the first pass starts at once. It accelerates when
  // the recovery of partitions no longer competes for the disk: larger steps, with short pauses.

  private static final int FIRST_SCRUB_STEP_FACTOR = 4;
  private static final long FIRST_SCRUB_PAUSE_MILLIS = 20;

  private static final long RETRY_STEP_BYTES = 4 << 20;

  private final WorkerContext context;
  private final BlobStore store;
  private final long toleratedPinnedBytes;
  private final long scrubBytesPerStep;
  private final long scrubIntervalMillis;
  private final Metric compactionCount;
  private final Metric scrubbedBytes;
  private final Deque<Long> scrubFileIds = new ArrayDeque<>();
  private final Deque<StoredBlob> scrubRecords = new ArrayDeque<>();
  private final long scrubAccelerationMillis;
  private boolean hasUnverifiedRecords;
  private long scrubCreditBytes;
  private long nextScrubMillis;
  private long passStartMillis;
  private OptionalLong completePassStartMillis = OptionalLong.empty();
  private boolean compacting;
  private boolean scrubbing;
  private boolean retrying;
  private boolean deletingRecycledFiles;

  LogMaintainer(WorkerContext context, BlobStore store) {
    this.context = context;
    this.store = store;
    toleratedPinnedBytes =
        TOLERATED_FILE_COUNT * context.getScaledSetting(StorageSettings.LOG_FILE_BYTES);
    scrubBytesPerStep =
        context.getScaledSetting(StorageSettings.SCRUB_BYTES_PER_SECOND)
            * context.getHostIntervals().getMaintenanceStepMillis()
            / 1_000;
    scrubIntervalMillis = context.getSetting(StorageSettings.SCRUB_INTERVAL_MILLIS);
    scrubAccelerationMillis = context.getMonotonicMillis() + Timeouts.RESTART_MILLIS;
    startVerification();
    compactionCount =
        context.getMetric(
            store.getName() + "_log_compactions_total", "Files whose live records were moved.");
    scrubbedBytes =
        context.getMetric(store.getName() + "_log_scrubbed_bytes_total", "Bytes reread by scrub.");
  }

  /** Starts an accelerated pass, in place of any that is running. */
  void startVerification() {
    scrubFileIds.clear();
    scrubRecords.clear();
    passStartMillis = context.getMonotonicMillis();
    hasUnverifiedRecords = scrubBytesPerStep > 0 && store.getLiveBytes() > 0;
    nextScrubMillis =
        context.getMonotonicMillis() + (hasUnverifiedRecords ? 0 : scrubIntervalMillis);
    if (hasUnverifiedRecords) {
      // This pass reads every record that is live now, also if it is released meanwhile.
      store.getFiles().listFileIds().stream()
          .flatMap(fileId -> store.getFiles().listRecords(fileId).stream())
          .filter(record -> !record.released)
          .forEach(scrubRecords::add);
    } else if (scrubBytesPerStep > 0) {
      completePassStartMillis = OptionalLong.of(passStartMillis);
    }
  }

  /** Returns the time since the last complete pass started. Later damage may be undetected. */
  OptionalLong findScrubAgeMillis() {
    return completePassStartMillis.stream()
        .map(startMillis -> context.getMonotonicMillis() - startMillis)
        .findFirst();
  }

  /** Returns whether the pass of {@link #startVerification} is unfinished. */
  boolean hasUnverifiedRecords() {
    return hasUnverifiedRecords;
  }

  /** Does a bounded amount of work, and frees all that it can if {@code diskSpace} is short. */
  void runStep(DiskSpace diskSpace) {
    store.deleteEmptyFiles();
    if (diskSpace.canWriteCheckpoint(0)) {
      store.writeSummaries();
      store.syncEndMarkerIfIdle();
    }
    if (diskSpace.isNearReserve() && !deletingRecycledFiles) {
      deletingRecycledFiles = true;
      store.deleteRecycledFiles(() -> deletingRecycledFiles = false);
    }
    if (!compacting
        && (diskSpace.isNearReserve()
            || store.getFiles().getPinnedBytes() > store.getLiveBytes() + toleratedPinnedBytes)) {
      compactFile(diskSpace);
    }
    if (!scrubbing && scrubBytesPerStep > 0 && context.getMonotonicMillis() >= nextScrubMillis) {
      scrubNextRecords();
    }
    if (!retrying) {
      retryFailedReads(0);
    }
  }

  /** Reads one record per step, since a failing read is slow, and continues once reads succeed. */
  private void retryFailedReads(long maxBytes) {
    List<StoredBlob> records = store.selectRecordsToRetry(maxBytes);
    retrying = !records.isEmpty();
    if (retrying) {
      readRecords(
          records,
          payloads -> {
            retrying = false;
            payloads.keySet().forEach(store::clearReadError);
            if (!payloads.isEmpty()) {
              retryFailedReads(RETRY_STEP_BYTES);
            }
          });
    }
  }

  private void compactFile(DiskSpace diskSpace) {
    List<StoredBlob> records = store.getFiles().listSparsestFileRecords();
    long byteCount = records.stream().mapToLong(StoredBlob::getStoredBytes).sum();
    if (records.isEmpty() || !diskSpace.canWriteCheckpoint(byteCount)) {
      return;
    }
    compacting = true;
    readRecords(
        records,
        payloads -> {
          payloads.forEach(store::rewriteRecord);
          store.runAfterSync(
              () -> {
                compacting = false;
                compactionCount.increment();
                runStep(diskSpace);
              });
        });
  }

  private void scrubNextRecords() {
    if (scrubRecords.isEmpty() && scrubFileIds.isEmpty()) {
      passStartMillis = context.getMonotonicMillis();
      scrubFileIds.addAll(store.getFiles().listFileIds());
    }
    List<StoredBlob> records = new ArrayList<>();
    boolean accelerated =
        hasUnverifiedRecords && context.getMonotonicMillis() >= scrubAccelerationMillis;
    int stepFactor = accelerated ? FIRST_SCRUB_STEP_FACTOR : 1;
    scrubCreditBytes = Math.min(scrubCreditBytes, 0) + stepFactor * scrubBytesPerStep;
    while (scrubCreditBytes > 0 && !(scrubRecords.isEmpty() && scrubFileIds.isEmpty())) {
      StoredBlob record = scrubRecords.poll();
      if (record == null) {
        scrubRecords.addAll(store.getFiles().listRecords(scrubFileIds.remove()));
      } else if (!record.deleted && (hasUnverifiedRecords || !record.released)) {
        records.add(record);
        scrubCreditBytes -= record.getStoredBytes();
        scrubbedBytes.add(record.getStoredBytes());
      }
    }
    scrubbing = true;
    readRecords(records, payloads -> finishScrubStep(accelerated));
  }

  /** Runs after the store has dropped the records that the step found damaged. */
  private void finishScrubStep(boolean accelerated) {
    scrubbing = false;
    if (scrubRecords.isEmpty() && scrubFileIds.isEmpty()) {
      nextScrubMillis = context.getMonotonicMillis() + scrubIntervalMillis;
      hasUnverifiedRecords = false;
      completePassStartMillis = OptionalLong.of(passStartMillis);
    } else if (accelerated) {
      scrubbing = true;
      context.getEventLoop().schedule(FIRST_SCRUB_PAUSE_MILLIS, this::scrubNextRecords);
    }
  }

  /** Passes the payloads of the readable ones among {@code records} to {@code callback}. */
  private void readRecords(
      List<StoredBlob> records, Consumer<Map<StoredBlob, ByteSlice>> callback) {
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> {
              Map<StoredBlob, ByteSlice> payloads = new LinkedHashMap<>();
              for (StoredBlob record : records) {
                try {
                  payloads.put(record, store.readPayload(record));
                } catch (IOException ignored) {
                  // The record was deleted, or the store has reported the failure.
                }
              }
              return payloads;
            },
            callback);
  }
}
