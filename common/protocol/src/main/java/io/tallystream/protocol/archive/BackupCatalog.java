package io.tallystream.protocol.archive;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BackupFile;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The backups of an archive. Every method blocks. */
public record BackupCatalog(ObjectStore store) {
  public static final ObjectKey FILES = new ObjectKey("backup-files");

  /** The previous backup stays for a running restore, and in case the latest is damaged. */
  private static final int RETAINED_BACKUP_COUNT = 2;

  private static final int BACKUPS_PER_RETENTION = 8;

  /** Identifies a backup by the epoch of its leader and its number within that epoch. */
  public record BackupId(long epoch, int number) {
    private ObjectKey getFilePrefix() {
      return FILES.resolveChild(HexFormat.of().toHexDigits(epoch) + formatSuffix());
    }

    private ObjectKey getDescriptorKey(long firstManifestIndex) {
      return new ObjectKey(
          ArchiveLayout.getBackupKey(firstManifestIndex, epoch).path() + formatSuffix());
    }

    private boolean matchesDescriptorKey(ObjectKey key) {
      return key.equals(getDescriptorKey(ArchiveLayout.parseNumber(key).orElseThrow()));
    }

    private String formatSuffix() {
      return "-" + HexFormat.of().toHexDigits(number);
    }
  }

  public ArchivedFile writeFile(BackupId id, BackupFile file) throws IOException {
    return ArchiveObjects.writeFile(store, id.getFilePrefix(), file.toByteArray());
  }

  public BackupFile readFile(ArchivedFile file) throws IOException {
    return ByteStrings.parseMessage(BackupFile.parser(), ArchiveObjects.readFile(store, file));
  }

  /** Makes a backup valid. */
  public void createDescriptor(BackupId id, BackupDescriptor descriptor) throws IOException {
    ObjectKey key = id.getDescriptorKey(descriptor.getFirstManifest().getIndex());
    if (!ArchiveObjects.createMessage(store, key, descriptor)) {
      throw new InvalidArchiveException(store, key, "already describes another backup");
    }
  }

  /** Returns the key of the descriptor that needs the fewest manifests. */
  public Optional<ObjectKey> findLatestKey() throws IOException {
    return listDescriptorKeys().stream().reduce((earlier, later) -> later);
  }

  public BackupDescriptor readDescriptor(ObjectKey key) throws IOException {
    return ArchiveObjects.findMessage(store, key, BackupDescriptor.parser())
        .orElseThrow(() -> new InvalidArchiveException(store, key, "is missing"));
  }

  /**
   * Deletes all but the latest backups and the {@link ReplayOrigins}, and the files that no backup
   * names. Files from {@code finishedId} on stay, since a later leader may be writing them. A
   * damaged descriptor, or one that lacks a file, is deleted once enough complete backups follow
   * it.
   *
   * @param retentionMillis unless 0, some older backups stay too, because retention deletes batches
   *     only up to a backup of that age
   */
  public void deleteObsoleteBackups(BackupId finishedId, long retentionMillis) throws IOException {
    List<ObjectKey> storedKeys = listStoredKeys();
    List<ObjectKey> keys = removeAbandonedKeys(storedKeys);
    ObjectKey finishedKey =
        keys.stream()
            .filter(finishedId::matchesDescriptorKey)
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidArchiveException(
                        store,
                        ArchiveLayout.BACKUPS,
                        "does not list the finished backup " + finishedId));
    Set<ObjectKey> fileKeys = listFileKeys();
    int firstRecentIndex = findFirstRecentIndex(keys, fileKeys);
    long firstIndex = new ArchiveReader(store).findFirstIndex();
    long spacingMillis = retentionMillis / BACKUPS_PER_RETENTION + 1;
    Set<Long> coveredIntervals = new HashSet<>();
    Set<String> namedPaths = new HashSet<>();
    List<ObjectKey> obsoleteKeys = new ArrayList<>(storedKeys);
    obsoleteKeys.removeAll(keys);
    Map<ObjectKey, BackupDescriptor> backupsByKey = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      boolean isRecent = index >= firstRecentIndex;
      BackupDescriptor backup;
      try {
        backup = readDescriptor(keys.get(index));
      } catch (InvalidArchiveException damaged) {
        if (isRecent) {
          throw damaged;
        }
        obsoleteKeys.add(keys.get(index));
        continue;
      }
      backupsByKey.put(keys.get(index), backup);
      if (isRecent
          || (retentionMillis > 0
              && backup.getFirstManifest().getIndex() >= firstIndex
              && findMissingFile(backup, fileKeys).isEmpty()
              && coveredIntervals.add(backup.getTimeMillis() / spacingMillis))) {
        listFiles(backup).forEach(file -> namedPaths.add(file.getKey()));
      } else {
        obsoleteKeys.add(keys.get(index));
      }
    }
    List<BackupDescriptor> origins =
        new ReplayOrigins(new ArchiveReader(store))
            .selectBackups(List.copyOf(backupsByKey.values()));
    List<ObjectKey> retainedKeys = new ArrayList<>(keys);
    for (ObjectKey key : obsoleteKeys) {
      BackupDescriptor backup = backupsByKey.get(key);
      if (backup != null && origins.contains(backup)) {
        listFiles(backup).forEach(file -> namedPaths.add(file.getKey()));
      } else {
        store.deleteObject(key);
        retainedKeys.remove(key);
      }
    }
    new BackupInventories(store).replaceInventory(finishedKey, storedKeys, retainedKeys);
    for (ObjectKey key : fileKeys) {
      if (key.path().compareTo(finishedId.getFilePrefix().path()) < 0
          && !namedPaths.contains(key.path())) {
        store.deleteObject(key);
      }
    }
  }

  /** Returns the index in {@code keys} from which enough complete backups follow, or 0. */
  private int findFirstRecentIndex(List<ObjectKey> keys, Set<ObjectKey> fileKeys)
      throws IOException {
    int index = keys.size();
    int completeCount = 0;
    while (index > 0 && completeCount < RETAINED_BACKUP_COUNT) {
      if (findMissingFile(readDescriptor(keys.get(--index)), fileKeys).isEmpty()) {
        completeCount++;
      }
    }
    return index;
  }

  /** Returns whether the descriptor {@code key} is intact, and the store lists all its files. */
  boolean isComplete(ObjectKey key) throws IOException {
    try {
      return findMissingFile(readDescriptor(key), listFileKeys()).isEmpty();
    } catch (InvalidArchiveException damaged) {
      return false;
    }
  }

  private Set<ObjectKey> listFileKeys() throws IOException {
    return new LinkedHashSet<>(store.listObjects(FILES));
  }

  private static Optional<ObjectKey> findMissingFile(
      BackupDescriptor backup, Set<ObjectKey> fileKeys) {
    return listFiles(backup).stream()
        .map(file -> new ObjectKey(file.getKey()))
        .filter(key -> !fileKeys.contains(key))
        .findFirst();
  }

  /**
   * Returns the last batch whose ids a backup holds. A restore of ids without their records would
   * exclude the resends of those records.
   */
  public static long getRequiredBatch(BackupDescriptor descriptor) {
    return descriptor.getAuditTrailsList().stream()
        .mapToLong(trail -> trail.getEnd().getBatch())
        .reduce(descriptor.getPlannedBatch(), Math::max);
  }

  /** Reads every file of the latest backup, and returns its descriptor, if there is a backup. */
  public Optional<BackupDescriptor> verifyLatestBackup() throws IOException {
    for (Optional<ObjectKey> key = findLatestKey(); key.isPresent(); key = findLatestKey()) {
      try {
        BackupDescriptor descriptor = readDescriptor(key.get());
        readAllFiles(descriptor);
        return Optional.of(descriptor);
      } catch (InvalidArchiveException invalid) {
        // Otherwise the leader may have deleted this backup meanwhile.
        if (findLatestKey().equals(key)) {
          throw invalid;
        }
      }
    }
    return Optional.empty();
  }

  /** Reads every file of the backup that a restore falls back to, if there is one. */
  public void verifyPreviousBackup() throws IOException {
    List<ObjectKey> keys = listDescriptorKeys();
    if (keys.size() < RETAINED_BACKUP_COUNT) {
      return;
    }
    ObjectKey key = keys.get(keys.size() - RETAINED_BACKUP_COUNT);
    try {
      readAllFiles(readDescriptor(key));
    } catch (InvalidArchiveException invalid) {
      // Otherwise the leader has deleted this backup meanwhile.
      if (listDescriptorKeys().contains(key)) {
        throw invalid;
      }
    }
  }

  private void readAllFiles(BackupDescriptor descriptor) throws IOException {
    for (ArchivedFile file : listFiles(descriptor)) {
      readFile(file);
    }
  }

  public static List<ArchivedFile> listFiles(BackupDescriptor descriptor) {
    List<ArchivedFile> files = new ArrayList<>(descriptor.getLogFilesList());
    files.addAll(descriptor.getCheckpointFilesList());
    descriptor.getAuditTrailsList().forEach(trail -> files.addAll(trail.getFilesList()));
    return files;
  }

  public List<LogPage> readLogPages(BackupDescriptor backup) throws IOException {
    List<LogPage> pages = new ArrayList<>();
    for (ArchivedFile file : backup.getLogFilesList()) {
      pages.addAll(readFile(file).getLogPagesList());
    }
    return pages;
  }

  /**
   * Returns the keys of the descriptors, oldest first. It omits those of abandoned backups, whose
   * files were deleted as obsolete; see {@link BackupInventories}.
   */
  public List<ObjectKey> listDescriptorKeys() throws IOException {
    return removeAbandonedKeys(listStoredKeys());
  }

  private List<ObjectKey> removeAbandonedKeys(List<ObjectKey> storedKeys) throws IOException {
    Set<ObjectKey> unlistedKeys = new BackupInventories(store).selectUnlistedKeys(storedKeys);
    List<ObjectKey> keys = new ArrayList<>();
    for (ObjectKey key : storedKeys) {
      if (!unlistedKeys.contains(key) || isComplete(key)) {
        keys.add(key);
      }
    }
    return keys;
  }

  private List<ObjectKey> listStoredKeys() throws IOException {
    return store.listObjects(ArchiveLayout.BACKUPS).stream()
        .filter(key -> ArchiveLayout.parseNumber(key).isPresent())
        .toList();
  }
}
