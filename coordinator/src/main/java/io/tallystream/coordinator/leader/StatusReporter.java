package io.tallystream.coordinator.leader;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.ClusterStatus.AlarmStatus;
import io.tallystream.coordinator.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.ClusterStatus.WorkerStatus;
import io.tallystream.coordinator.PendingRecords;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Describes the leader's view for operators. */
record StatusReporter(
    LeaderContext context,
    WorkerRegistry workers,
    ShardRegistry shards,
    Publisher publisher,
    AttemptTable attempts,
    RunCollector runs,
    Repairer repairer,
    CheckpointScheduler checkpoints,
    Timelines timelines,
    TimePlanner timePlanner) {
  LeaderStatus getStatus() {
    Metadata metadata = context.metadata;
    long publishedBatch = publisher.getPublishedBatch();
    long checkpointBatch = metadata.getReleasedBatch();
    long checkpointAgeMillis =
        metadata.hasPlan(checkpointBatch + 1)
            ? Math.max(
                0,
                timePlanner.getStatus().planTimeMillis()
                    - metadata
                        .getPlan(checkpointBatch + 1)
                        .getManifest()
                        .getHeader()
                        .getCutTimeMillis())
            : 0;
    List<AlarmStatus> alarms = context.alarms.listAlarms();
    // A node whose file has another domain may be there, so the copies may share a domain.
    boolean fullyReplicated =
        repairer.isComplete()
            && alarms.stream()
                .noneMatch(alarm -> alarm.code().equals(ConfigurationPolicy.EDIT_REFUSED.code()))
            && publisher.isLedgerCaughtUp()
            && publisher.isFullyArchived()
            && !checkpoints.isReleaseOverdue()
            && shards.hasAllCopies()
            && context.getLogStatus().laggingMembers().isEmpty()
            && hasAllPartitions()
            && !context.forks.isForked();
    List<WorkerStatus> workerStatuses =
        workers.getWorkers().stream()
            .map(
                worker ->
                    new WorkerStatus(
                        worker.name,
                        worker.domain,
                        worker.live,
                        worker.draining,
                        worker.attempts.size(),
                        worker.report.getStorage().getLogUsagePercent()))
            .toList();
    return new LeaderStatus(
        context.epoch,
        publishedBatch,
        fullyReplicated,
        runs.getPendingRecordCount()
            + metadata.getExcludedRecords().getPending().getRecordCount()
            + metadata.countRecords(publishedBatch, metadata.getPlannedBatch()),
        Math.max(0, metadata.getPlannedBatch() - checkpointBatch),
        checkpointAgeMillis,
        describeWait(publishedBatch + 1),
        alarms.stream().map(alarm -> alarm.cause() + " " + alarm.nextStep()).toList(),
        alarms,
        workerStatuses,
        timelines.listTimelines());
  }

  PendingRecords getPendingRecords() {
    long publishedBatch =
        Math.max(publisher.getPublishedBatch(), context.metadata.getReleasedBatch());
    List<ByteString> encodedRuns = new ArrayList<>(runs.listPendingRuns());
    for (long batch = publishedBatch + 1; batch <= context.metadata.getPlannedBatch(); batch++) {
      Manifest manifest = context.metadata.getPlan(batch).getManifest();
      encodedRuns.add(manifest.getAcceptedRuns());
      encodedRuns.add(manifest.getExcludedRuns());
    }
    return new PendingRecords(
        publishedBatch,
        encodedRuns,
        List.copyOf(context.metadata.getExcludedRecords().getPending().getRanges()));
  }

  private boolean hasAllPartitions() {
    for (int partition = 0; partition < context.cluster.partitionCount(); partition++) {
      if (attempts.getAttempts(partition).stream().noneMatch(Attempt::isEstablished)) {
        return false;
      }
    }
    return true;
  }

  private String describeWait(long batch) {
    if (context.forks.isForked()) {
      return "Batch %d is waiting for the resolution of a fork.".formatted(batch);
    }
    for (ShardView shard : shards.getShards()) {
      if (!shards.isReachable(shard)) {
        return "Batch %d is waiting for %s, which is unreachable or not fenced."
            .formatted(batch, shard.name);
      }
      if (shard.status.getReseeding() || shard.status.getPublishedBatch() < batch - 1) {
        return "Batch %d is waiting for %s, which lost data and is being rebuilt."
            .formatted(batch, shard.name);
      }
    }
    if (batch > context.metadata.getPlannedBatch()) {
      long resendCount = context.metadata.getExcludedRecords().getPending().getRecordCount();
      if (resendCount > 0) {
        return "Batch %d is waiting for the comparison of %d resent records with their originals."
            .formatted(batch, resendCount);
      }
      return runs.getPendingRecordCount() == 0
          ? "Batch %d is waiting for input.".formatted(batch)
          : "Batch %d is waiting for its cut, with %d records received."
              .formatted(batch, runs.getPendingRecordCount());
    }
    List<Integer> uncommitted =
        IntStream.range(0, context.cluster.partitionCount())
            .filter(partition -> shards.getCommittedBatch(partition) < batch)
            .boxed()
            .toList();
    return uncommitted.isEmpty()
        ? "Batch %d is waiting for the ledger to publish it.".formatted(batch)
        : "Batch %d is waiting for %d of %d partitions; partition %d %s."
            .formatted(
                batch,
                uncommitted.size(),
                context.cluster.partitionCount(),
                uncommitted.get(0),
                describePartition(uncommitted.get(0), batch));
  }

  private String describePartition(int partition, long batch) {
    Attempt attempt =
        attempts.getAttempts(partition).stream()
            .filter(candidate -> candidate.worker.live)
            .findFirst()
            .orElse(null);
    if (attempt == null) {
      return "has no live worker with its checkpoint";
    }
    String activity;
    if (attempt.progress.getLoading()) {
      activity = "is loading its checkpoint";
    } else if (attempt.getAppliedBatch() < batch - 1) {
      activity = "is replaying batch " + (attempt.getAppliedBatch() + 1);
    } else if (attempt.getAppliedBatch() >= batch) {
      activity = "is committing";
    } else {
      activity = attempt.progress.getAwaitingInput() ? "awaits map output" : "is reducing";
    }
    return activity + " on " + attempt.worker.name;
  }
}
