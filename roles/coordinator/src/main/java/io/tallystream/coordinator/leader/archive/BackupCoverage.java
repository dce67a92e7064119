package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.RestoreObjectChecker;
import io.tallystream.protocol.archive.RestoreObjectChecker.Problem;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.runtime.store.ObjectKey;
import java.time.Duration;
import java.util.Optional;

/**
 * Knows whether one archive has a backup after its start and its latest gap, and every object that
 * a restore from it needs.
 */
final class BackupCoverage {
  private static final long NO_BACKUP = -1;
  private static final long CHECK_INTERVAL_MILLIS = Duration.ofSeconds(5).toMillis();

  private final ArchiveContext context;
  private final String url;
  private long plannedBatch = NO_BACKUP;
  private long nextReadMillis = Long.MIN_VALUE;
  private final RestoreObjectChecker checker = new RestoreObjectChecker();
  private Problem problem = Problem.NONE;
  private long nextCheckMillis = Long.MIN_VALUE;
  private boolean checking;

  /** The greatest number of a recorded backup. That of an earlier leader has number 0. */
  private int backupNumber;

  /** {@link #backupNumber} at the start of the check that found {@link #problem}; -1 before one. */
  private int checkedNumber = -1;

  BackupCoverage(ArchiveContext context) {
    this.context = context;
    url = context.getArchive().getUrl();
  }

  /** Returns false once the cluster has another archive. */
  boolean isCurrent() {
    return url.equals(context.getArchive().getUrl());
  }

  boolean hasContinuousBackup() {
    return hasBackupAfterGap() && hasCheckedBackup(0) && getProblem().isEmpty();
  }

  /** Returns why a restore would have failed at the latest check, or an empty string. */
  String getProblem() {
    return problem.description();
  }

  /** Like {@link #getProblem}, but empty if no later backup could end the problem. */
  String getBackupProblem() {
    return problem.affectsEveryBackup() ? "" : getProblem();
  }

  /** Returns whether {@link #getProblem} was determined after the backup {@code number}. */
  boolean hasCheckedBackup(int number) {
    return checkedNumber >= number;
  }

  /** Returns whether {@link #getProblem} was determined after the latest backup. */
  boolean isLatestBackupChecked() {
    return hasCheckedBackup(backupNumber);
  }

  /** Looks for an object that the store has lost. A failed request changes nothing. */
  void checkObjectsIfDue() {
    if (checking || !hasBackupAfterGap() || context.getMonotonicMillis() < nextCheckMillis) {
      return;
    }
    checking = true;
    nextCheckMillis = context.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
    ArchivePosition end = context.getArchive().getPosition();
    long minPlannedBatch = context.getArchive().getContinuousBatch() - 1;
    int startNumber = backupNumber;
    context.submitTask(
        url,
        store -> checker.findProblem(store, end, minPlannedBatch),
        result -> {
          checking = false;
          problem = result;
          checkedNumber = startNumber;
        },
        error -> {
          checking = false;
          if (!isLatestBackupChecked()) {
            nextCheckMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS;
          }
        });
  }

  /** A backup is valid only once its planned batch is archived, so no gap precedes that batch. */
  private boolean hasBackupAfterGap() {
    return isCurrent()
        && plannedBatch != NO_BACKUP
        && plannedBatch >= context.getArchive().getContinuousBatch() - 1;
  }

  void recordBackup(BackupDescriptor backup, int number) {
    if (backup.getClusterId().equals(context.state().cluster.clusterId())) {
      plannedBatch = Math.max(plannedBatch, backup.getPlannedBatch());
      backupNumber = Math.max(backupNumber, number);
      nextCheckMillis = Long.MIN_VALUE;
    }
  }

  /** Finds the backup of an earlier leader, so that confirmations need not wait for a new one. */
  void readLatestBackupIfDue() {
    if (url.isEmpty()
        || plannedBatch != NO_BACKUP
        || context.getMonotonicMillis() < nextReadMillis) {
      return;
    }
    nextReadMillis = Long.MAX_VALUE;
    context.submitTask(
        url,
        store -> {
          BackupCatalog catalog = new BackupCatalog(store);
          Optional<ObjectKey> key = catalog.findLatestKey();
          return key.isPresent()
              ? Optional.of(catalog.readDescriptor(key.get()))
              : Optional.<BackupDescriptor>empty();
        },
        backup -> backup.ifPresent(found -> recordBackup(found, 0)),
        error -> nextReadMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS);
  }
}
