package io.tallystream.coordinator.metadata.disks;

import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.proto.DirectoryVersion;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.PossibleLoss;
import io.tallystream.protocol.proto.WorkerDisks;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.runtime.FeatureLevel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The state that {@link WorkerDisks} entries change. Applying an entry twice has no effect. */
public final class WorkerDiskState {
  private final Map<String, Long> versionsByWorker = new TreeMap<>();
  private PossibleLoss latestLoss = PossibleLoss.getDefaultInstance();
  private int dismissedLossNumber;
  private int restoreLossNumber;
  private int confirmedSchemaLossNumber;

  /** Returns the logged directory version of {@code workerName}, or 0. */
  public long getVersion(String workerName) {
    return versionsByWorker.getOrDefault(workerName, 0L);
  }

  /** Returns a loss with the number 0 if none was logged. */
  public PossibleLoss getLatestLoss() {
    return latestLoss;
  }

  public int getDismissedLossNumber() {
    return dismissedLossNumber;
  }

  public boolean hasOpenLoss() {
    return latestLoss.getNumber() > dismissedLossNumber;
  }

  /**
   * Returns the number of the latest restore's loss, or 0 if {@code formatVersion} is below 5. A
   * restore below that level logs no such number, but only a restore's loss names no worker.
   */
  public int getRestoreLossNumber(int formatVersion) {
    return formatVersion >= FeatureLevel.LEVEL_5 && latestLoss.getWorkersCount() == 0
        ? latestLoss.getNumber()
        : restoreLossNumber;
  }

  /** Returns whether the loss of a restore is not dismissed yet. */
  public boolean hasOpenRestoreLoss(int formatVersion) {
    return getRestoreLossNumber(formatVersion) > dismissedLossNumber;
  }

  /** Returns whether a restore may have omitted an upgrade that appended an input field. */
  public boolean mayLackFields(int formatVersion) {
    return hasOpenRestoreLoss(formatVersion)
        && getRestoreLossNumber(formatVersion) > confirmedSchemaLossNumber;
  }

  public void applyChange(WorkerDisks change, Membership membership) {
    for (DirectoryVersion worker : change.getVersionsList()) {
      versionsByWorker.merge(worker.getWorkerName(), worker.getVersion(), Math::max);
    }
    forgetRemovedWorkers(membership);
    if (change.getPossibleLoss().getNumber() > latestLoss.getNumber()) {
      latestLoss = change.getPossibleLoss();
    }
    dismissedLossNumber = Math.max(dismissedLossNumber, change.getDismissedLossNumber());
    restoreLossNumber = Math.max(restoreLossNumber, change.getRestoreLossNumber());
    confirmedSchemaLossNumber =
        Math.max(confirmedSchemaLossNumber, change.getConfirmedSchemaLossNumber());
  }

  /** A removed worker may be added again on an empty data directory, which loses nothing. */
  public void forgetRemovedWorkers(Membership membership) {
    Members.indexMembers(membership).values().stream()
        .filter(member -> member.getState() == WorkerMember.State.REMOVED)
        .forEach(member -> versionsByWorker.remove(member.getName()));
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.setWorkerDisks(
        WorkerDisks.newBuilder()
            .addAllVersions(listVersions(versionsByWorker))
            .setPossibleLoss(latestLoss)
            .setRestoreLossNumber(restoreLossNumber)
            .setConfirmedSchemaLossNumber(confirmedSchemaLossNumber)
            .setDismissedLossNumber(dismissedLossNumber));
  }

  public void readSnapshot(MetadataSnapshot snapshot) {
    applyChange(snapshot.getWorkerDisks(), snapshot.getMembership());
  }

  public static List<DirectoryVersion> listVersions(Map<String, Long> versionsByWorker) {
    return versionsByWorker.entrySet().stream()
        .map(
            entry ->
                DirectoryVersion.newBuilder()
                    .setWorkerName(entry.getKey())
                    .setVersion(entry.getValue())
                    .build())
        .toList();
  }
}
