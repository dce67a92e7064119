package io.tallystream.protocol.archive;

import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks repeatedly that a store lists every object that a restore needs. It reads no file, and
 * reads a manifest again only if the listed block files have changed. One call at a time.
 */
public final class RestoreObjectChecker {
  /**
   * Why a restore would fail.
   *
   * @param affectsEveryBackup whether the object is the first claim or one of its job files
   */
  public record Problem(String description, boolean affectsEveryBackup) {
    public static final Problem NONE = new Problem("", false);
  }

  /** The block files that the store listed, up to the end of the last successful check. */
  private record CheckedRange(ObjectKey backupKey, ArchivePosition end, long blockDigest) {}

  private record BlockDigests(long previousDigest, long currentDigest) {}

  private Optional<CheckedRange> checkedRange = Optional.empty();

  /**
   * Returns why a restore would not reach {@code end}, or {@link Problem#NONE}. Blocks.
   *
   * @param minPlannedBatch the least planned batch of a backup that follows the archive's last gap
   * @throws IOException if the result is unknown, also if the chain does not include {@code end}
   */
  public Problem findProblem(ObjectStore store, ArchivePosition end, long minPlannedBatch)
      throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    try {
      new FileListing(store).checkFiles(reader.readManifest(0).getClaim().getJobFilesList());
    } catch (InvalidArchiveException invalid) {
      reader.checkPosition(end);
      return new Problem(String.valueOf(invalid.getMessage()), /* affectsEveryBackup= */ true);
    }
    BackupCatalog catalog = new BackupCatalog(store);
    while (true) {
      Optional<ObjectKey> backupKey = catalog.findLatestKey();
      try {
        checkObjects(
            store,
            backupKey.orElseThrow(() -> createBackupFailure(store, minPlannedBatch)),
            end,
            minPlannedBatch);
        return Problem.NONE;
      } catch (InvalidArchiveException invalid) {
        reader.checkPosition(end);
        // Otherwise a later backup may have made the object obsolete meanwhile.
        if (catalog.findLatestKey().equals(backupKey)) {
          return new Problem(String.valueOf(invalid.getMessage()), /* affectsEveryBackup= */ false);
        }
      }
    }
  }

  private void checkObjects(
      ObjectStore store, ObjectKey backupKey, ArchivePosition end, long minPlannedBatch)
      throws IOException {
    BackupDescriptor backup = new BackupCatalog(store).readDescriptor(backupKey);
    if (backup.getPlannedBatch() < minPlannedBatch) {
      throw createBackupFailure(store, minPlannedBatch);
    }
    ArchiveReader reader = new ArchiveReader(store);
    new FileListing(store).checkFiles(BackupCatalog.listFiles(backup));
    ArchivePosition first = backup.getFirstManifest();
    reader.checkManifestsExist(first.getIndex(), end);

    Optional<CheckedRange> previous =
        checkedRange.filter(range -> range.backupKey().equals(backupKey));
    BlockDigests digests =
        computeBlockDigests(
            store,
            first.getBatch(),
            previous.map(range -> range.end().getBatch()).orElse(0L),
            end.getBatch());
    long startIndex =
        previous
            .filter(range -> range.blockDigest() == digests.previousDigest())
            .map(range -> Math.max(first.getIndex(), range.end().getIndex() + 1))
            .orElse(first.getIndex());
    FileListing blockFiles = new FileListing(store);
    for (long index = startIndex; index <= end.getIndex(); index++) {
      ArchiveManifest manifest = reader.readManifest(index);
      blockFiles.checkFiles(manifest.getArchivedBatch().getBlockFilesList());
    }
    checkedRange = Optional.of(new CheckedRange(backupKey, end, digests.currentDigest()));
  }

  /** Digests the keys of the block files through {@code previousBatch} and {@code lastBatch}. */
  private static BlockDigests computeBlockDigests(
      ObjectStore store, long firstBatch, long previousBatch, long lastBatch) throws IOException {
    long previousDigest = 0;
    long currentDigest = 0;
    long groupSize = ArchiveLayout.GROUP_SIZE;
    for (long group = firstBatch - firstBatch % groupSize; group <= lastBatch; group += groupSize) {
      for (ObjectKey key : store.listObjects(ArchiveLayout.getBlockGroupKey(group))) {
        long batch = ArchiveLayout.parseNumber(key).orElse(Long.MAX_VALUE);
        if (batch >= firstBatch && batch <= lastBatch) {
          currentDigest = currentDigest * 31 + key.path().hashCode();
          if (batch <= previousBatch) {
            previousDigest = currentDigest;
          }
        }
      }
    }
    return new BlockDigests(previousDigest, currentDigest);
  }

  private static InvalidArchiveException createBackupFailure(
      ObjectStore store, long minPlannedBatch) {
    return new InvalidArchiveException(
        store,
        ArchiveLayout.BACKUPS,
        "lists no backup of batch %d or later".formatted(minPlannedBatch));
  }

  /** Keeps the keys below the parent of the file that was checked last. */
  private static final class FileListing {
    private final ObjectStore store;
    private String parentPath = "";
    private Set<ObjectKey> keys = Set.of();

    FileListing(ObjectStore store) {
      this.store = store;
    }

    void checkFiles(List<ArchivedFile> files) throws IOException {
      for (ArchivedFile file : files) {
        String path = file.getKey().substring(0, file.getKey().lastIndexOf('/'));
        if (!path.equals(parentPath)) {
          keys = new HashSet<>(store.listObjects(new ObjectKey(path)));
          parentPath = path;
        }
        ObjectKey key = new ObjectKey(file.getKey());
        if (!keys.contains(key)) {
          throw new InvalidArchiveException(store, key, "is missing");
        }
      }
    }
  }
}
