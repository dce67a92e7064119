package io.tallystream.coordinator.leader;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.membership.ConfigurationPolicy;
import io.tallystream.coordinator.leader.replication.ReleasePolicy;
import io.tallystream.coordinator.leader.state.ArchiveLimits;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.leader.time.TimePlanner;
import io.tallystream.coordinator.leader.timelines.ForkDetector;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.status.ClusterStatus.RecordFlow;
import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.coordinator.status.PendingRecords;
import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StorageInventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes the leader's view for operators. */
record StatusReporter(
    LeaderContext context, ClusterState state, ForkDetector forks, TimePlanner timePlanner) {
  LeaderStatus getStatus() {
    Metadata metadata = context.metadata;
    // A fenced leader confirms no shard, so only the archive shows the outcome of its last intent.
    long publishedBatch =
        metadata.getArchive().isFenced()
            ? Math.max(
                state.publication.getPublishedBatch(),
                metadata.getArchive().getPosition().getBatch())
            : state.publication.getPublishedBatch();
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
        state.repair.isComplete()
            && alarms.stream()
                .filter(alarm -> !isCoordinator(alarm.subject()))
                .noneMatch(alarm -> alarm.code().equals(ConfigurationPolicy.EDIT_REFUSED.code()))
            && state.isLedgerCaughtUp(context.getMonotonicMillis())
            && isAuditFullyReplicated()
            && !new ReleasePolicy(state, metadata, context.getMonotonicMillis()).isReleaseOverdue()
            && state.shards.hasAllCopies()
            && state.shards.hasFinishedScrub(state.repair.getScrubId())
            && context.getLogStatus().laggingMembers().isEmpty()
            && state.workers.getWorkers().stream().allMatch(WorkerView::isReconciled)
            && state.workers.getWorkers().stream().noneMatch(WorkerView::mayHideUnknownBlocks)
            && state.workers.getWorkers().stream().noneMatch(WorkerView::hasLostData)
            // The loss of a directory leaves no evidence until its first version is logged.
            && streamLiveWorkers()
                .allMatch(worker -> context.metadata.getWorkerDisks().getVersion(worker.name) > 0)
            && hasAllPartitions()
            && !forks.isForked();
    Map<String, Integer> partitionCounts = new HashMap<>();
    for (int partition = 0; partition < state.cluster.partitionCount(); partition++) {
      findLiveAttempt(partition)
          .ifPresent(attempt -> partitionCounts.merge(attempt.worker.name, 1, Integer::sum));
    }
    List<WorkerStatus> workerStatuses =
        state.workers.getWorkers().stream()
            .map(
                worker ->
                    new WorkerStatus(
                        worker.name,
                        worker.domain,
                        worker.isLive(),
                        worker.isDraining(),
                        worker.attempts.size(),
                        partitionCounts.getOrDefault(worker.name, 0),
                        worker.getReport().getStorage().getLogUsagePercent(),
                        findScrubAgeMillis(worker),
                        worker.mayHideUnknownBlocks()))
            .toList();
    return new LeaderStatus(
        context.epoch,
        publishedBatch,
        fullyReplicated,
        countUnplannedRecords()
            + metadata.getExcludedRecords().getPending().getRecordCount()
            + metadata.getPlans().countRecords(publishedBatch, metadata.getPlannedBatch()),
        Math.max(0, metadata.getPlannedBatch() - checkpointBatch),
        checkpointAgeMillis,
        describeWait(publishedBatch + 1),
        alarms.stream().map(alarm -> alarm.cause() + " " + alarm.nextStep()).toList(),
        alarms,
        workerStatuses,
        state.timings.listTimings(),
        listNotes(),
        getRecordFlow(),
        state.shards.findScrubAgeMillis(context.getMonotonicMillis()));
  }

  private Optional<Long> findScrubAgeMillis(WorkerView worker) {
    long reportAgeMillis = context.getMonotonicMillis() - worker.getReportMillis();
    return Optional.of(worker.getReport().getStorage())
        .filter(StorageInventory::hasScrubAgeMillis)
        .map(storage -> storage.getScrubAgeMillis() + reportAgeMillis);
  }

  private RecordFlow getRecordFlow() {
    boolean known = isPublishedBatchKnown();
    long nextBatch =
        (known ? state.publication.getPublishedBatch() : context.metadata.getIntentBatch()) + 1;
    List<ShardStatus> statuses =
        state.shards.getShards().stream().map(ShardView::getStatus).toList();
    return new RecordFlow(
        state.workers.getAdmittedRecordCount(),
        known,
        context.metadata.hasPlan(nextBatch)
            ? Optional.of(context.metadata.getHeader(nextBatch).getCutTimeMillis())
            : Optional.empty(),
        statuses.stream().allMatch(ShardStatus::hasRefusedSites)
            ? Optional.of(statuses.stream().mapToLong(ShardStatus::getOpenRejectCount).sum())
            : Optional.empty());
  }

  private boolean isPublishedBatchKnown() {
    return state.publication.getPublishedBatch() >= context.metadata.getIntentBatch()
        || state.shards.getShards().stream()
            .allMatch(shard -> shard.isReachable(context.getMonotonicMillis()));
  }

  private List<String> listNotes() {
    List<String> notes = new ArrayList<>();
    int domainCount = countLiveDomains();
    if (forks.isForked()) {
      notes.add("Every worker that knows of the fork refuses input.");
    } else if (domainCount < state.cluster.getDurableDomainCount()) {
      notes.add(
          "Input is refused unless workers of %d failure domains run, and the leader reaches those of %d."
              .formatted(state.cluster.getDurableDomainCount(), domainCount));
    } else if (streamLiveWorkers()
        .map(WorkerView::getReport)
        .allMatch(report -> report.getRefusesInput())) {
      notes.add("Every live worker refuses or limits input.");
    }
    for (String name : context.getLogStatus().laggingMembers()) {
      notes.add("%s is unreachable or has not caught up.".formatted(name));
    }
    state.shards.getShards().stream()
        .filter(shard -> !shard.hasAnswered())
        .map(shard -> "The alarms of %s are unknown until it answers.".formatted(shard.name))
        .distinct()
        .forEach(notes::add);
    return notes;
  }

  private long countUnplannedRecords() {
    return state.runs.getPendingRecordCount()
        + streamLiveWorkers().mapToLong(WorkerView::getUnreportedRecordCount).sum();
  }

  private Stream<WorkerView> streamLiveWorkers() {
    return state.workers.getWorkers().stream().filter(WorkerView::isLive);
  }

  private Optional<Attempt> findLiveAttempt(int partition) {
    return state.attempts.getAttempts(partition).stream()
        .filter(attempt -> attempt.worker.isLive())
        .findFirst();
  }

  PendingRecords getPendingRecords() {
    long publishedBatch =
        Math.max(state.publication.getPublishedBatch(), context.metadata.getReleasedBatch());
    List<ByteString> encodedRuns = new ArrayList<>(state.runs.listPendingRuns());
    for (long batch = publishedBatch + 1; batch <= context.metadata.getPlannedBatch(); batch++) {
      Manifest manifest = context.metadata.getPlan(batch).getManifest();
      encodedRuns.add(manifest.getAcceptedRuns());
      encodedRuns.add(manifest.getExcludedRuns());
    }
    return new PendingRecords(
        publishedBatch,
        // Every leader of a later release starts a branch of its own.
        context.metadata.getTimeline().getBranches().get(0).getLastBatch(),
        encodedRuns,
        List.copyOf(context.metadata.getExcludedRecords().getPending().getRanges()),
        context.alarms.listAlarms().stream()
            .filter(alarm -> InputAlarms.CODES.contains(alarm.code()))
            .toList());
  }

  /**
   * Returns whether every coordinator has the audit trail of the batches that cannot be recomputed.
   */
  private boolean isAuditFullyReplicated() {
    return state.shards.getShards().stream()
        .allMatch(
            shard ->
                shard.getStatus().getFullyReplicatedAuditBatch()
                    >= context.metadata.getReleasedBatch());
  }

  /** A coordinator's edit places no copy, and waits for the rest of a rolling restart. */
  private boolean isCoordinator(String name) {
    return state.cluster.findNode(name).filter(node -> node.role() == Role.COORDINATOR).isPresent();
  }

  private boolean hasAllPartitions() {
    for (int partition = 0; partition < state.cluster.partitionCount(); partition++) {
      if (state.attempts.getAttempts(partition).stream().noneMatch(Attempt::isEstablished)) {
        return false;
      }
    }
    return true;
  }

  private String describeWait(long batch) {
    if (forks.isForked()) {
      return "Batch %d is waiting for the resolution of a fork.".formatted(batch);
    }
    if (context.metadata.getArchive().isFenced()) {
      return "Batch %d is waiting for the archive.".formatted(batch);
    }
    for (ShardView shard : state.shards.getShards()) {
      if (!shard.isReachable(context.getMonotonicMillis())) {
        return "%s is waiting for %s, which is unreachable or not fenced."
            .formatted(isPublishedBatchKnown() ? "Batch " + batch : "The next batch", shard.name);
      }
      if (shard.getStatus().getRebuilding() || shard.getStatus().getPublishedBatch() < batch - 1) {
        return "Batch %d is waiting for %s, which lost data and is being rebuilt."
            .formatted(batch, shard.name);
      }
    }
    if (batch > context.metadata.getPlannedBatch()) {
      Optional<String> requirement = findPlanningRequirement();
      if (requirement.isPresent() && countUnplannedRecords() > 0) {
        return "Batch %d is waiting for %s, with %s received."
            .formatted(batch, requirement.get(), formatCount(countUnplannedRecords(), "record"));
      }
      long resendCount = context.metadata.getExcludedRecords().getPending().getRecordCount();
      if (resendCount > 0) {
        return "Batch %d is waiting for the comparison of %s with %s."
            .formatted(
                batch,
                formatCount(resendCount, "resent record"),
                resendCount == 1 ? "its original" : "their originals");
      }
      return countUnplannedRecords() == 0
          ? "Batch %d is waiting for input.".formatted(batch)
          : "Batch %d is waiting for its cut, with %s received."
              .formatted(batch, formatCount(countUnplannedRecords(), "record"));
    }
    List<Integer> uncommitted =
        IntStream.range(0, state.cluster.partitionCount())
            .filter(partition -> state.shards.getCommittedBatch(partition) < batch)
            .boxed()
            .toList();
    ArchiveLimits archive = state.publication.getArchiveLimits();
    if (uncommitted.isEmpty()
        && (archive.blocked() || archive.publicationBatch() < context.metadata.getIntentBatch())) {
      return "Batch %d is waiting for the archive.".formatted(batch);
    }
    return uncommitted.isEmpty()
        ? "Batch %d is waiting for the ledger to publish it.".formatted(batch)
        : "Batch %d is waiting for %d of %d partitions; partition %d %s."
            .formatted(
                batch,
                uncommitted.size(),
                state.cluster.partitionCount(),
                uncommitted.get(0),
                describePartition(uncommitted.get(0), batch));
  }

  private static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  /** Returns what received records need, besides the next cut, before they can be planned. */
  private Optional<String> findPlanningRequirement() {
    if (timePlanner.getStatus().billingHeld()) {
      return Optional.of("the end of billing_held");
    }
    int requiredDomainCount = state.cluster.getDurableDomainCount();
    if (countLiveDomains() < requiredDomainCount) {
      return Optional.of("live workers in %d failure domains".formatted(requiredDomainCount));
    }
    return Optional.empty();
  }

  private int countLiveDomains() {
    return WorkerRegistry.countDomains(streamLiveWorkers().toList());
  }

  private String describePartition(int partition, long batch) {
    Attempt attempt = findLiveAttempt(partition).orElse(null);
    if (attempt == null) {
      return "has no live worker with its checkpoint";
    }
    String activity;
    if (attempt.getProgress().getLoading()) {
      activity = "is loading its checkpoint";
    } else if (attempt.getAppliedBatch() < batch - 1) {
      activity = "is replaying batch " + (attempt.getAppliedBatch() + 1);
    } else if (attempt.getAppliedBatch() >= batch) {
      activity = "is committing";
    } else {
      activity = attempt.getProgress().getAwaitingInput() ? "awaits map output" : "is reducing";
    }
    return activity + " on " + attempt.worker.name;
  }
}
