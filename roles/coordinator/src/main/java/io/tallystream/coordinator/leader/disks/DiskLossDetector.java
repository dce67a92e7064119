package io.tallystream.coordinator.leader.disks;

import io.tallystream.coordinator.leader.context.Alarms;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.disks.WorkerDiskState;
import io.tallystream.coordinator.metadata.time.TimeState;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.proto.DirectoryVersion;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.PossibleLoss;
import io.tallystream.protocol.proto.WorkerDisks;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.runtime.FeatureLevel;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Logs the workers' directory versions, and a {@link PossibleLoss} when the workers that have lost
 * data span enough failure domains to have held every copy of an acknowledged block. No other node
 * need have seen such a block, so its alarm ends only by an operator's dismissal.
 */
public final class DiskLossDetector {
  private static final int MAX_LISTED_WORKER_COUNT = 10;

  private final Metadata metadata;
  private final Alarms alarms;
  private final BiConsumer<MetadataEntry.Builder, Runnable> appendEntry;
  private final LongSupplier wallClockMillis;
  private final ClusterState state;
  private final WorkerDiskState logged;

  /** Each worker's version when it was last unreconciled, as a backup from before its start has. */
  private final Map<String, Long> startVersionsByWorker = new TreeMap<>();

  private long releasedBatchAtLastEntry;
  private int alarmedLossNumber;
  private boolean appending;

  public DiskLossDetector(
      ClusterState state,
      Metadata metadata,
      Alarms alarms,
      BiConsumer<MetadataEntry.Builder, Runnable> appendEntry,
      LongSupplier wallClockMillis) {
    this.metadata = metadata;
    this.alarms = alarms;
    this.appendEntry = appendEntry;
    this.wallClockMillis = wallClockMillis;
    this.state = state;
    logged = metadata.getWorkerDisks();
    releasedBatchAtLastEntry = metadata.getReleasedBatch();
  }

  /** Called on every tick, before its polls. */
  public void checkDisks() {
    for (WorkerView worker : state.workers.getWorkers()) {
      worker.expectDirectoryVersion(logged.getVersion(worker.name));
      if (!worker.isReconciled()) {
        startVersionsByWorker.put(worker.name, worker.getExpectedDirectoryVersion());
      }
    }
    updateAlarm();
    if (hasUnloggedLoss()) {
      // The new loss replaces the one that identifies a restore below feature level 5.
      appendChange(
          WorkerDisks.newBuilder()
              .setPossibleLoss(createLoss())
              .setRestoreLossNumber(logged.getRestoreLossNumber(metadata.getFormatVersion())));
    } else if (mayHaveUnloggedRestore()) {
      appendChange(
          WorkerDisks.newBuilder().setRestoreLossNumber(logged.getDismissedLossNumber() + 1));
    } else if (streamChangedWorkers().anyMatch(this::isVersionDue)) {
      appendChange(WorkerDisks.newBuilder());
    }
  }

  public void addToPoll(WorkerPoll.Builder poll) {
    poll.setSchemaMayLackFields(logged.mayLackFields(metadata.getFormatVersion()))
        .setRestoreLossOpen(logged.hasOpenRestoreLoss(metadata.getFormatVersion()));
  }

  /** While this holds, no inventory may be reconciled, since that would erase the evidence. */
  public boolean hasUnloggedLoss() {
    return isDamageBeyondFaultModel()
        && !Set.copyOf(logged.getLatestLoss().getWorkersList())
            .containsAll(WorkerDiskState.listVersions(indexVersions(streamDamagedWorkers())));
  }

  /** Ends the alarm of the loss {@code number}. The request is repeated until it is done. */
  public MembershipResult dismissLoss(int number) {
    int latestNumber = logged.getLatestLoss().getNumber();
    if (number <= logged.getDismissedLossNumber() && !logged.hasOpenLoss()) {
      updateAlarm();
      return MembershipResult.DONE;
    }
    if (number != latestNumber) {
      return MembershipResult.refuse(
          logged.hasOpenLoss()
              ? "number=%d is not the open possible loss, which is %d; see 'tally cluster status'"
                  .formatted(number, latestNumber)
              : "number=%d is unknown, and no possible loss is open".formatted(number));
    }
    if (isDamageBeyondFaultModel()) {
      // Until then, a second loss of the same disks would leave no new evidence.
      return MembershipResult.refuse(
          "the repair after possible loss %d has not finished; see 'tally cluster status'"
              .formatted(number));
    }
    appendChange(WorkerDisks.newBuilder().setDismissedLossNumber(number));
    return MembershipResult.PENDING;
  }

  /**
   * Lets input have unknown fields again after a restore. The request is repeated until it is done.
   */
  public MembershipResult confirmSchema(int number) {
    int latestNumber = logged.getLatestLoss().getNumber();
    if (number != latestNumber) {
      return MembershipResult.refuse(
          "number=%d is not the latest possible loss, which is %d".formatted(number, latestNumber));
    }
    if (!logged.mayLackFields(metadata.getFormatVersion())) {
      return MembershipResult.DONE;
    }
    appendChange(WorkerDisks.newBuilder().setConfirmedSchemaLossNumber(number));
    return MembershipResult.PENDING;
  }

  /** Holds from a possible loss of workers' disks until their repair. */
  public boolean isDamageBeyondFaultModel() {
    return WorkerRegistry.countDomains(streamDamagedWorkers().toList())
        >= state.cluster.getDurableDomainCount();
  }

  /**
   * Returns whether a later loss may have replaced the undismissed loss of a restore below feature
   * level 5, which logs no {@code restore_loss_number}.
   */
  private boolean mayHaveUnloggedRestore() {
    return logged.getLatestLoss().getNumber() > logged.getDismissedLossNumber() + 1
        && metadata.getFormatVersion() >= FeatureLevel.LEVEL_5
        && logged.getRestoreLossNumber(metadata.getFormatVersion()) == 0
        && metadata.getMembership().getHasBatchesBelowLevel5()
        && metadata.getTimeline().getResolution().getHistoryNumber() > 0;
  }

  /** Each entry raises the versions again, so all but the first after a start await a release. */
  private boolean isVersionDue(WorkerView worker) {
    return logged.getVersion(worker.name) <= startVersionsByWorker.getOrDefault(worker.name, 0L)
        || metadata.getReleasedBatch() != releasedBatchAtLastEntry;
  }

  private PossibleLoss.Builder createLoss() {
    PossibleLoss previous = logged.getLatestLoss();
    Map<String, Long> versions = indexVersions(streamDamagedWorkers());
    long oldestBatch = Math.max(1, metadata.getReleasedBatch());
    long startTimeMillis =
        metadata.hasPlan(oldestBatch)
            ? TimeState.getResendTimeMillis(metadata.getHeader(oldestBatch))
            : 0;
    if (logged.hasOpenLoss()) {
      previous
          .getWorkersList()
          .forEach(worker -> versions.putIfAbsent(worker.getWorkerName(), worker.getVersion()));
      startTimeMillis = Math.min(startTimeMillis, previous.getStartTimeMillis());
    }
    return PossibleLoss.newBuilder()
        .setNumber(previous.getNumber() + 1)
        .addAllWorkers(WorkerDiskState.listVersions(versions))
        .setStartTimeMillis(startTimeMillis)
        .setDetectionTimeMillis(wallClockMillis.getAsLong());
  }

  private void appendChange(WorkerDisks.Builder change) {
    if (!appending) {
      appending = true;
      releasedBatchAtLastEntry = metadata.getReleasedBatch();
      change.addAllVersions(WorkerDiskState.listVersions(indexVersions(streamChangedWorkers())));
      appendEntry.accept(
          MetadataEntry.newBuilder().setWorkerDisks(change), () -> appending = false);
    }
  }

  private void updateAlarm() {
    int openNumber = logged.hasOpenLoss() ? logged.getLatestLoss().getNumber() : 0;
    if (alarmedLossNumber != openNumber) {
      alarms.clearAlarm(InputAlarms.INPUT_POSSIBLY_LOST, Integer.toString(alarmedLossNumber));
      alarmedLossNumber = openNumber;
    }
    if (openNumber != 0) {
      alarms.raiseAlarm(
          InputAlarms.INPUT_POSSIBLY_LOST,
          Integer.toString(openNumber),
          describeLoss(logged.getLatestLoss()));
    }
  }

  private static String describeLoss(PossibleLoss loss) {
    String startTime =
        loss.getStartTimeMillis() == 0
            ? "the cluster's first start"
            : Instant.ofEpochMilli(loss.getStartTimeMillis()).toString();
    if (loss.getWorkersCount() == 0) {
      return "Possible loss %d: the cluster was restored from its archive at %s. Records that the former cluster acknowledged after %s may be in no batch."
          .formatted(
              loss.getNumber(), Instant.ofEpochMilli(loss.getDetectionTimeMillis()), startTime);
    }
    return "Possible loss %d: the workers %s%s lost data at the same time. Records that were acknowledged between %s and their repair may be in no batch. It was detected at %s."
        .formatted(
            loss.getNumber(),
            loss.getWorkersList().stream()
                .map(DirectoryVersion::getWorkerName)
                .limit(MAX_LISTED_WORKER_COUNT)
                .toList(),
            loss.getWorkersCount() > MAX_LISTED_WORKER_COUNT ? " and others" : "",
            startTime,
            Instant.ofEpochMilli(loss.getDetectionTimeMillis()));
  }

  private Stream<WorkerView> streamDamagedWorkers() {
    return state.workers.getWorkers().stream().filter(WorkerView::hasLostData);
  }

  private Stream<WorkerView> streamChangedWorkers() {
    return state.workers.getWorkers().stream()
        .filter(worker -> worker.getExpectedDirectoryVersion() > logged.getVersion(worker.name));
  }

  private static Map<String, Long> indexVersions(Stream<WorkerView> workers) {
    Map<String, Long> versions = new TreeMap<>();
    workers.forEach(worker -> versions.put(worker.name, worker.getExpectedDirectoryVersion()));
    return versions;
  }
}
