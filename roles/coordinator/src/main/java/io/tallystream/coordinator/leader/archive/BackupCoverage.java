package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.runtime.store.ObjectKey;
import java.util.Optional;

/** Knows whether one archive has a backup after its start and its latest gap. */
final class BackupCoverage {
  private static final long NO_BACKUP = -1;

  private final ArchiveContext context;
  private final String url;
  private long plannedBatch = NO_BACKUP;
  private long nextReadMillis = Long.MIN_VALUE;

  BackupCoverage(ArchiveContext context) {
    this.context = context;
    url = context.getArchive().getUrl();
  }

  /** Returns false once the cluster has another archive. */
  boolean isCurrent() {
    return url.equals(context.getArchive().getUrl());
  }

  /** A backup is valid only once its planned batch is archived, so no gap precedes that batch. */
  boolean hasContinuousBackup() {
    return isCurrent()
        && plannedBatch != NO_BACKUP
        && plannedBatch >= context.getArchive().getContinuousBatch() - 1;
  }

  void recordBackup(BackupDescriptor backup) {
    if (backup.getClusterId().equals(context.state().cluster.clusterId())) {
      plannedBatch = Math.max(plannedBatch, backup.getPlannedBatch());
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
        backup -> backup.ifPresent(this::recordBackup),
        error -> nextReadMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS);
  }
}
