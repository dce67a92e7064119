package io.tallystream.protocol.archive;

import io.tallystream.protocol.proto.BackupInventory;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Records which descriptors existed before backup files were deleted. A deposed leader or an
 * aborted backup can create its descriptor after that deletion, and only this record distinguishes
 * it from a backup whose file the store has lost. Every method blocks.
 */
record BackupInventories(ObjectStore store) {
  /**
   * Stores {@code retainedKeys} as the inventory of the descriptors before {@code finishedKey}, and
   * deletes the earlier inventories.
   *
   * @param storedKeys the keys of all descriptors before the deletion
   */
  void replaceInventory(
      ObjectKey finishedKey, List<ObjectKey> storedKeys, List<ObjectKey> retainedKeys)
      throws IOException {
    // A concurrent earlier deletion may still delete the files of a descriptor that it omitted.
    Set<ObjectKey> unlistedKeys = selectUnlistedKeys(storedKeys);
    ObjectKey inventoryKey = getInventoryKey(finishedKey);
    ArchiveObjects.createMessage(
        store,
        inventoryKey,
        BackupInventory.newBuilder()
            .addAllDescriptorKeys(
                retainedKeys.stream()
                    .filter(key -> !unlistedKeys.contains(key))
                    .map(ObjectKey::path)
                    .toList())
            .build());
    for (ObjectKey key : store.listObjects(ArchiveLayout.BACKUP_INVENTORIES)) {
      if (key.path().compareTo(inventoryKey.path()) < 0) {
        store.deleteObject(key);
      }
    }
  }

  /**
   * Returns those of {@code descriptorKeys} that the inventory of a later one omits. An inventory
   * without its descriptor does not count, since the backups after a restore can precede it.
   */
  Set<ObjectKey> selectUnlistedKeys(List<ObjectKey> descriptorKeys) throws IOException {
    Set<ObjectKey> unlistedKeys = new HashSet<>();
    for (ObjectKey inventoryKey : store.listObjects(ArchiveLayout.BACKUP_INVENTORIES)) {
      if (descriptorKeys.stream()
          .map(BackupInventories::getInventoryKey)
          .noneMatch(inventoryKey::equals)) {
        continue;
      }
      findInventory(inventoryKey)
          .ifPresent(
              inventory ->
                  descriptorKeys.stream()
                      .filter(key -> getInventoryKey(key).path().compareTo(inventoryKey.path()) < 0)
                      .filter(key -> !inventory.getDescriptorKeysList().contains(key.path()))
                      .forEach(unlistedKeys::add));
    }
    return unlistedKeys;
  }

  private Optional<BackupInventory> findInventory(ObjectKey key) throws IOException {
    try {
      return ArchiveObjects.findMessage(store, key, BackupInventory.parser());
    } catch (InvalidArchiveException damaged) {
      // Without an inventory, every missing file is reported. The next backup replaces it.
      return Optional.empty();
    }
  }

  private static ObjectKey getInventoryKey(ObjectKey descriptorKey) {
    return ArchiveLayout.BACKUP_INVENTORIES.resolveChild(
        descriptorKey.path().substring(ArchiveLayout.BACKUPS.path().length() + 1));
  }
}
