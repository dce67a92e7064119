package io.tallystream.coordinator.leader.state;

/**
 * How far the archive lets the cluster go.
 *
 * @param archivedBatch no batch up to this one awaits the archive
 * @param intentBatch the latest batch whose publish intent may be logged
 * @param publicationBatch the latest batch that may become visible
 * @param releaseBatch the latest batch that may be released
 * @param blocked whether publication waits for the end of an outage or for an operator
 * @param awaitsBackup whether no backup is known to follow the archive's start or latest gap, so
 *     that no restore reaches {@code archivedBatch}
 * @param firstUnarchivedBatch the first batch that may be visible although a restore would lose it,
 *     or 0 if there is none
 */
public record ArchiveLimits(
    long archivedBatch,
    long intentBatch,
    long publicationBatch,
    long releaseBatch,
    boolean blocked,
    boolean awaitsBackup,
    long firstUnarchivedBatch) {
  private static final int UNARCHIVED_BATCH_LEVEL = 5;

  public static final ArchiveLimits NONE =
      new ArchiveLimits(
          Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, false, false, 0);

  /** Returns {@code firstUnarchivedBatch} for a message, which has it from feature level 5. */
  public long getFirstUnarchivedBatch(int featureLevel) {
    return featureLevel >= UNARCHIVED_BATCH_LEVEL ? firstUnarchivedBatch : 0;
  }
}
