package io.tallystream.coordinator.status;

import io.tallystream.coordinator.log.MetadataLog;
import java.util.List;
import java.util.Optional;

/**
 * One coordinator's view of the cluster.
 *
 * @param leaderStatus present only on the leader
 */
public record ClusterStatus(
    MetadataLog.Status log,
    long plannedBatch,
    long releasedBatch,
    Optional<LeaderStatus> leaderStatus) {
  /**
   * What only the leader knows.
   *
   * @param publishedBatch the latest batch known to be published on every shard
   * @param pendingRecordCount stored records, resends included, that the leader knows of and that
   *     are not published
   * @param lineageBatchCount the unreleased batches: the most that a recovery would replay
   * @param checkpointAgeMillis the time since the allocation of the first of those batches
   * @param waitingFor one sentence that says what the next batch needs
   * @param alarms the cause and next step of each of {@code alarmDetails}, as text
   * @param batches the latest batches of this epoch, oldest first
   * @param notes sentences about refused input and missing coordinators
   * @param auditScrubAgeMillis the time since the oldest of the last complete passes over the
   *     copies of the audit trail started; empty while a copy has had none
   */
  public record LeaderStatus(
      long epoch,
      long publishedBatch,
      boolean fullyReplicated,
      long pendingRecordCount,
      long lineageBatchCount,
      long checkpointAgeMillis,
      String waitingFor,
      List<String> alarms,
      List<AlarmStatus> alarmDetails,
      List<WorkerStatus> workers,
      List<BatchTiming> batches,
      List<String> notes,
      RecordFlow flow,
      Optional<Long> auditScrubAgeMillis) {}

  /**
   * The records that enter and leave the cluster.
   *
   * @param admittedRecordCount a running total of this epoch, resends included
   * @param publishedBatchKnown false if an unreachable ledger may have published one more batch
   * @param oldestUnpublishedCutTimeMillis of the first batch that is known to be unpublished
   * @param openRejectCount empty until every shard has reported it
   */
  public record RecordFlow(
      long admittedRecordCount,
      boolean publishedBatchKnown,
      Optional<Long> oldestUnpublishedCutTimeMillis,
      Optional<Long> openRejectCount) {
    public static final RecordFlow UNKNOWN =
        new RecordFlow(0, false, Optional.empty(), Optional.empty());

    public Optional<Long> findUnpublishedAgeMillis(long timeMillis) {
      return oldestUnpublishedCutTimeMillis.map(cutMillis -> Math.max(0, timeMillis - cutMillis));
    }
  }

  /**
   * A condition that needs an operator.
   *
   * @param subject the node, site or other resource; empty for the whole cluster
   */
  public record AlarmStatus(String code, String subject, String cause, String nextStep) {}

  /**
   * A worker as the leader sees it.
   *
   * @param partitionCount the partitions whose preferred live attempt runs on it
   * @param scrubAgeMillis the time since its last complete scrub started; empty before the first
   */
  public record WorkerStatus(
      String name,
      String domain,
      boolean live,
      boolean draining,
      int attemptCount,
      int partitionCount,
      int logUsagePercent,
      Optional<Long> scrubAgeMillis,
      boolean badSector) {}

  /**
   * When a batch passed each stage, in milliseconds after its allocation; -1 if it has not. The map
   * and reduce stages end when the slowest worker says so.
   *
   * @param retryCount map tasks that were launched again
   * @param speculativeAttemptCount attempts started beside another one while this batch was next
   */
  public record BatchTiming(
      long batch,
      long cutTimeMillis,
      long recordCount,
      long duplicateCount,
      long plannedMillis,
      long mappedMillis,
      long reducedMillis,
      long committedMillis,
      long publishedMillis,
      int retryCount,
      int speculativeAttemptCount) {}
}
