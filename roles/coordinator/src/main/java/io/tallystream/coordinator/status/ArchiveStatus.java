package io.tallystream.coordinator.status;

/**
 * The leader's view of the archive.
 *
 * @param firstBatch the first batch after the latest start or gap
 * @param archivedBatch the batch of the last manifest
 * @param pendingBatchCount the batches with a publish intent that await their manifests
 * @param problem the reason for {@code UNAVAILABLE} or {@code FENCED}; otherwise empty
 */
public record ArchiveStatus(
    State state,
    String url,
    int timeline,
    long manifestIndex,
    long firstBatch,
    long archivedBatch,
    long publishedBatch,
    long pendingBatchCount,
    String problem) {
  /** Only a cluster in the first three states publishes. */
  public enum State {
    DISABLED,
    ACTIVE,
    PAUSED,
    STARTING,
    UNAVAILABLE,
    FENCED
  }
}
