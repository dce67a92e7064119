package io.tallystream.protocol.archive;

import io.tallystream.runtime.store.ObjectKey;
import java.util.HexFormat;
import java.util.Locale;
import java.util.OptionalLong;

/** The keys of an archive's objects. Numbers are padded, so that keys sort by them. */
public final class ArchiveLayout {
  /** One object for each valid backup; see {@link #getBackupKey}. */
  public static final ObjectKey BACKUPS = new ObjectKey("backups");

  /** The descriptors that the latest deletion of obsolete backups has kept. */
  public static final ObjectKey BACKUP_INVENTORIES = new ObjectKey("backup-inventories");

  /** Markers of the first manifest that retention has kept. The greatest one counts. */
  public static final ObjectKey RETENTION = new ObjectKey("retention");

  /** The states from which the export of records continues, by manifest index. */
  public static final ObjectKey RECORD_CHECKPOINTS = new ObjectKey("record-checkpoints");

  /** Exported files with batches that a restore has lost. */
  public static final ObjectKey ABANDONED_RECORDS = new ObjectKey("abandoned-records");

  /** Markers that the cluster has continued in another store, by the last manifest index. */
  public static final ObjectKey MOVES = new ObjectKey("moves");

  /** Empty objects, each of which voids the marker in {@link #MOVES} that has its name. */
  public static final ObjectKey IGNORED_MOVES = new ObjectKey("ignored-moves");

  /** Bounds the objects of a directory. */
  public static final long GROUP_SIZE = 1_000;

  private static final int DIGIT_COUNT = 12;

  private ArchiveLayout() {}

  public static ObjectKey getManifestKey(long index) {
    return getManifestGroupKey(index).resolveChild(formatNumber(index));
  }

  /** Returns the parent of the manifest {@code index} and its neighbours. */
  public static ObjectKey getManifestGroupKey(long index) {
    return getGroupKey("manifests", index);
  }

  /** Returns the key of the empty object that records that the manifest {@code index} exists. */
  public static ObjectKey getReceiptKey(long index) {
    return getReceiptGroupKey(index).resolveChild(formatNumber(index));
  }

  /** Returns the parent of the receipt {@code index} and its neighbours. */
  public static ObjectKey getReceiptGroupKey(long index) {
    return getGroupKey("receipts", index);
  }

  /** Returns the parent of the block files of {@code batch} and its neighbours. */
  public static ObjectKey getBlockGroupKey(long batch) {
    return getGroupKey("blocks", batch);
  }

  /** Returns the key of a block file, without the hash that {@link ArchiveObjects} appends. */
  public static ObjectKey getBlockFilePrefix(long batch) {
    return getBlockGroupKey(batch).resolveChild(formatNumber(batch));
  }

  /** Returns the key of a configured JAR file, without its hash. */
  public static ObjectKey getJobFilePrefix() {
    return new ObjectKey("jobs/jar");
  }

  /**
   * Returns the key of a backup's descriptor, which is created only once the backup is valid. Its
   * restore reads no manifest before {@code firstManifestIndex}, except for claims.
   */
  public static ObjectKey getBackupKey(long firstManifestIndex, long backupId) {
    return BACKUPS.resolveChild(
        formatNumber(firstManifestIndex) + "-" + HexFormat.of().toHexDigits(backupId));
  }

  public static ObjectKey getRetentionKey(long firstManifestIndex) {
    return RETENTION.resolveChild(formatNumber(firstManifestIndex));
  }

  /** Returns the index or batch with which the last name of {@code key} starts, if it does. */
  public static OptionalLong parseNumber(ObjectKey key) {
    String name = key.path().substring(key.path().lastIndexOf('/') + 1);
    return name.matches("[0-9]{" + DIGIT_COUNT + "}(-.*)?")
        ? OptionalLong.of(Long.parseLong(name.substring(0, DIGIT_COUNT)))
        : OptionalLong.empty();
  }

  private static ObjectKey getGroupKey(String parent, long number) {
    return new ObjectKey(parent).resolveChild(formatNumber(number - number % GROUP_SIZE));
  }

  public static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%0" + DIGIT_COUNT + "d", number);
  }
}
