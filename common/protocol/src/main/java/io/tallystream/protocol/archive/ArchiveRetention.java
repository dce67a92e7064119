package io.tallystream.protocol.archive;

import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Deletes old batches. The retained chain always starts at a backup, so an archive without one
 * loses nothing. A marker precedes each deletion, and two markers show an unfinished one.
 */
public record ArchiveRetention(ObjectStore store) {
  /**
   * Deletes what precedes the latest complete backup whose first manifest is no later than {@code
   * expiryTimeMillis} and {@code maxIndex}, nor than a started export of records. Blocks.
   */
  public void deleteExpired(long expiryTimeMillis, long maxIndex) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    long firstIndex = reader.findFirstIndex();
    long nextFirstIndex = firstIndex;
    long exportedIndex = findExportedIndex(reader);
    BackupCatalog catalog = new BackupCatalog(store);
    for (ObjectKey key : catalog.listDescriptorKeys()) {
      long index = ArchiveLayout.parseNumber(key).orElseThrow();
      if (index > firstIndex) {
        if (index > Math.min(maxIndex, exportedIndex)
            || readTimeMillis(reader, index, firstIndex) > expiryTimeMillis) {
          break;
        }
        if (catalog.isComplete(key)) {
          nextFirstIndex = index;
        }
      }
    }
    if (nextFirstIndex > firstIndex) {
      store.createObject(ArchiveLayout.getRetentionKey(firstIndex), new byte[0]);
      store.createObject(ArchiveLayout.getRetentionKey(nextFirstIndex), new byte[0]);
    }
    List<Long> markers = reader.listNumbers(ArchiveLayout.RETENTION);
    for (int markerIndex = 1; markerIndex < markers.size(); markerIndex++) {
      deleteManifests(reader, markers.get(markerIndex - 1), markers.get(markerIndex));
    }
  }

  /** Returns the index from which the export continues, or the maximum if none has started. */
  private long findExportedIndex(ArchiveReader reader) throws IOException {
    List<Long> checkpointIndexes = reader.listNumbers(ArchiveLayout.RECORD_CHECKPOINTS);
    if (!checkpointIndexes.isEmpty()) {
      return Collections.max(checkpointIndexes);
    }
    // A restore that abandons exported files may delete every checkpoint of a started export.
    return store.listObjects(ArchiveLayout.ABANDONED_RECORDS).isEmpty() ? Long.MAX_VALUE : 0;
  }

  /** A restore or an earlier release may have stamped a manifest with a clock that was behind. */
  private static long readTimeMillis(ArchiveReader reader, long index, long firstIndex)
      throws IOException {
    long timeMillis = Long.MIN_VALUE;
    ArchiveManifest manifest;
    do {
      manifest = reader.readManifest(index--);
      timeMillis = Math.max(timeMillis, manifest.getTimeMillis());
    } while (manifest.hasClaim() && index >= firstIndex);
    return Math.max(
        timeMillis,
        manifest.getArchivedBatch().getPlan().getManifest().getHeader().getCutTimeMillis());
  }

  private void deleteManifests(ArchiveReader reader, long startIndex, long endIndex)
      throws IOException {
    // If the first manifest is absent, an interrupted round has deleted the block files.
    Optional<ArchiveManifest> first = reader.findManifest(startIndex);
    if (first.isPresent()) {
      ArchiveManifest end = reader.readManifest(endIndex);
      deleteBlockFiles(first.get().getBatch(), end.getBatch() + (end.hasClaim() ? 1 : 0));
    }
    for (long index = startIndex; index < endIndex; index++) {
      store.deleteObject(ArchiveLayout.getReceiptKey(index));
      if (reader.findManifest(index).filter(ArchiveManifest::hasArchivedBatch).isPresent()) {
        store.deleteObject(ArchiveLayout.getManifestKey(index));
      }
    }
    store.deleteObject(ArchiveLayout.getRetentionKey(startIndex));
  }

  /** Lists the files, so that the orphans of retries are deleted too. */
  private void deleteBlockFiles(long startBatch, long endBatch) throws IOException {
    long groupSize = ArchiveLayout.GROUP_SIZE;
    for (long batch = startBatch - startBatch % groupSize; batch < endBatch; batch += groupSize) {
      for (ObjectKey key : store.listObjects(ArchiveLayout.getBlockGroupKey(batch))) {
        if (ArchiveLayout.parseNumber(key).orElse(endBatch) < endBatch) {
          store.deleteObject(key);
        }
      }
    }
  }
}
