package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.metadata.Metadata;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The published batch, how long the next one has waited, and how long a batch usually takes. */
public final class PublicationProgress {
  private static final int MEDIAN_WINDOW = 9;

  private final NavigableMap<Long, Long> startMillisByBatch = new TreeMap<>();
  private final NavigableMap<Long, Long> blockBytesByBatch = new TreeMap<>();
  private final long[] recentDurationsMillis = new long[MEDIAN_WINDOW];
  private final NavigableSet<Long> failedBatches = new TreeSet<>();
  private long medianDurationMillis;
  private long publishedBatch;
  private ArchiveLimits archiveLimits = ArchiveLimits.NONE;
  private long waitStartMillis;

  /** Like {@link #waitStartMillis}, but a discard does not reset it. */
  private long stallStartMillis;

  private boolean fencedAll;

  PublicationProgress(Metadata metadata, long nowMillis) {
    publishedBatch =
        Math.max(
            metadata.getIntentBatch() - 1, metadata.getPlans().getLatestReleasedCheckpointBatch());
    recordProgress(nowMillis);
  }

  /** Returns the latest batch that every shard has published, even if one has lost it since. */
  public long getPublishedBatch() {
    return publishedBatch;
  }

  /**
   * Returns the latest batch that is published and, if the cluster has an archive, restorable. It
   * is 0 while the archive awaits a backup.
   */
  public long getArchivedBatch() {
    return archiveLimits.awaitsBackup()
        ? 0
        : Math.min(publishedBatch, archiveLimits.archivedBatch());
  }

  /**
   * Returns whether the archive blocks publication, or keeps batches that were published during a
   * pause.
   */
  public boolean isReleaseHeld() {
    return archiveLimits.blocked()
        || Math.max(archiveLimits.archivedBatch(), archiveLimits.releaseBatch()) < publishedBatch;
  }

  public ArchiveLimits getArchiveLimits() {
    return archiveLimits;
  }

  public void setArchiveLimits(ArchiveLimits limits) {
    archiveLimits = limits;
  }

  /** Returns how long the next batch has been both planned and next, since its last discard. */
  public long getWaitMillis(long nowMillis) {
    return nowMillis - waitStartMillis;
  }

  /** Returns how long the next batch has been both planned and next. */
  public long getStallMillis(long nowMillis) {
    return nowMillis - stallStartMillis;
  }

  /** Returns whether every shard has been fenced in this epoch, and agreed with the log. */
  public boolean hasFencedAll() {
    return fencedAll;
  }

  /** Returns the median time from the allocation of a recent batch to its last commit. */
  long getMedianDurationMillis() {
    return medianDurationMillis;
  }

  /** Returns whether the job has failed, or was not deterministic, in an unpublished batch. */
  public boolean hasJobFailure(long batch) {
    return failedBatches.contains(batch);
  }

  public void recordJobFailure(long batch) {
    if (batch > publishedBatch) {
      failedBatches.add(batch);
    }
  }

  /** Forgets the failures of the plans that a replan has replaced. */
  public void clearJobFailures() {
    failedBatches.clear();
  }

  /** Records that every shard is fenced, and has published {@code leastBatch}. */
  public void recordFencedShards(long leastBatch, long nowMillis) {
    fencedAll = true;
    if (leastBatch > publishedBatch) {
      publishedBatch = leastBatch;
      startMillisByBatch.headMap(leastBatch, true).clear();
      blockBytesByBatch.headMap(leastBatch, true).clear();
      failedBatches.headSet(leastBatch, true).clear();
      recordProgress(nowMillis);
    }
  }

  /** Records that no batch has had to wait until now. */
  public void recordProgress(long nowMillis) {
    waitStartMillis = nowMillis;
    stallStartMillis = nowMillis;
  }

  public void restartWait(long nowMillis) {
    waitStartMillis = nowMillis;
  }

  public void recordPlan(long batch, long startMillis) {
    startMillisByBatch.put(batch, startMillis);
  }

  public void recordBlockBytes(long batch, long byteCount) {
    blockBytesByBatch.put(batch, byteCount);
  }

  /** Returns the block bytes of the unpublished batches that were planned in this epoch. */
  public long sumUnpublishedBytes() {
    return blockBytesByBatch.tailMap(publishedBatch, false).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Records that every partition has committed {@code batch}. */
  public void recordCommit(long batch, long nowMillis) {
    Long startMillis = startMillisByBatch.remove(batch);
    if (startMillis != null) {
      recentDurationsMillis[(int) (batch % MEDIAN_WINDOW)] = nowMillis - startMillis;
      medianDurationMillis =
          Arrays.stream(recentDurationsMillis).sorted().toArray()[MEDIAN_WINDOW / 2];
    }
  }
}
